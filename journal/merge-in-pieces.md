# Merges that arrive in pieces

## Problem

One batch of 1,000,000 operations cost 7 CPU seconds and wrote 240 MB. In a fleet's return, the same operations cost a server 67 CPU seconds and
4.5 GB, and as live traffic 120 CPU seconds.

## Roofline

For each million operations on 3,000,000 rows with random keys:

| Resource | Unavoidable | Each further pass |
|---|---|---|
| Written | 230 MB of rows, index entries and log | 230 MB for each level that they move down, plus what they overlap there |
| Read | 420 MB of row blocks | 420 MB, from about 50,000 operations a merge on: 110 rows share a block |
| CPU | about 5 s: decode, sort, fold, check, write | 1.2 s for each merge's reads; about 10 µs for each block of a small merge |

So 10 CPU seconds and 0.4 GB allow about three merges a million operations and no compaction. Live traffic reads about 1.5 blocks an operation,
and inserts three keys into the memtable, at 2 µs each.

## Options

`experiments/merge-pieces` applies the main job's download in pieces, and counts the compactions that follow. Each cell is CPU seconds and MB
written, from one run on 4 cores of one of three virtual machines, which differ by about 10%.

| Variant | 200 operations a piece | 20,000 | 200,000 | One batch |
|---|---|---|---|---|
| Format 1's options | 120; 2,084 | 41; 2,101 | 15.2; 735 | 7.2; 240 |
| Bloom filters for every lookup | 91; 2,130 | 42; 2,140 | 41.6; 744 | 8.2; 243 |
| 4 KiB blocks | 125; 2,130 | 56; 2,228 | 20.0; 752 | 9.1; 245 |
| Both | 95; 2,108 | 46; 1,979 | 41.3; 761 | 9.2; 248 |
| MinLZ | 148; 2,701 | 59; 1,596 | 19.0; 440 | 8.3; 184 |
| Compact L0 at 8 sublevels instead of 2 | 150; 1,480 | 39; 1,285 | 14.4; 516 | 7.7; 240 |
| All four, and a base level of 256 MiB | 122; 1,396 | 57; 1,066 | | |
| That with 12 sublevels and 512 MiB | 106; 1,445 | 45; 897 | 40.4; 213 | 9.7; 196 |
| That with 8 sublevels and a cache of 160 MiB | 101; 1,405 | 46; 1,007 | 27.2; 473 | 10.7; 196 |
| That with the usual cache and a memtable of 48 MiB | 100; 1,254 | 52; 1,001 | 34.7; 473 | 8.8; 196 |
| **Chosen**, on another, loaded machine, with 600 in place of 200 | 92; 1,612 | | 14.5; 368 | |
| Chosen, with a cache of 512 MiB | 74; 1,610 | | 15.4; 367 | |

Chosen: filters only where a merge looks up under one key in 32, 8 sublevels, a base level of 256 MiB, 16 KiB blocks, and the compression of
table-layout.md. Twelve sublevels write less, but left 13 levels for every index scan to seek in. A large cache gains a fifth on live traffic and
nothing on large merges, for 460 MB, so it stays a flag. The base level turned out to be limited to 64 MiB on every disk; see server-merge-cost.md.

## What failed

- **Filters tripled the cost of large merges.** Such a merge reserved 80% of the cache's capacity, which includes the memtables' share, so by calculation nothing
  was left, and each lookup read its table's filter again. The reservation now covers only the cache proper, and dense lookups use no filter.
- **Smaller blocks gained nothing.** A read's cost is mostly fixed: the system call, the allocation, the cache's bookkeeping and the iterator.
- **Live traffic did not get cheaper in the fleet**: 124 to 126 CPU seconds on four servers, against 117 to 124 on six before. The filters' gain pays for the deeper L0 and
  for decompression. Its disk writes fell from 3.2–5.4 to 2.5–2.8 GB.

## Compacting once writes end

With the threshold of 8 alone, up to 7 sublevels stayed for good after an import, and every point read searched them. Profiles had been expected to blame
the SQL engine or compression, and showed Pebble's iterators instead. L0 is now compacted from 2 sublevels after 3 seconds without a write. Pebble's threshold
cannot change at run time, so it gets the lower one and the scheduler defers. A manual compaction would have rewritten every level. A first version deferred
only during large merges, which would have lost the gain on live traffic.

The figures are the server's CPU time for each operation of `meshbench sql`, relative to format 1's build, in alternating rounds. They are medians of 3 rounds before, and of 9 in
each of two runs after; the first of those had the first version. The load average was above 100, and equal runs differ by up to 0.3.

| Case | Before | After |
|---|---|---|
| Primary key | 1.15 | 1.04, 0.95 |
| Unique index | 1.19 | 1.09, 1.13 |
| OR of two indexes | 1.63 | 0.96, 1.27 |
| Prescriptions, 4 tables | 1.46 | 1.22, 1.03 |
| Subqueries | 1.01 | 1.01, 1.24 |

The price, in one run each of `experiments/merge-pieces` on 1,000,000 rows, with the last compaction:

| CPU seconds; MB written | 600 operations a piece | 20,000 | 200,000 |
|---|---|---|---|
| Before | 77; 1,152 | 44; 1,340 | 18.7; 718 |
| After | 82; 1,330 | 51; 1,575 | 18.5; 667 |

A server that never pauses for 3 seconds keeps the deeper L0, and its slower reads.

## What is left

Of 94 CPU seconds in pieces of 600: seeks 47 (of which reading blocks 29), compactions and flushes 14, sealing the log 6, the memtable 5. The target of 40
needs merges that do not read. Blind writes were not built: whether an update opens a conflict, breaks a check or moves an index entry depends on the stored row,
and conflicts must be exact when the commit is shown.

The log was not moved out of the tree. Its keys ascend and it is 12% of a merge's bytes, and damage detection would need a second implementation.

The stall of 80 to 100 ms after a return did not recur in 24 runs with and without these changes, whose longest acknowledgement was 31 ms, so its cause is still unknown. One suspect is
gone: each return used to start a compaction on the server, which wrote 210 MB where it now writes 115.
