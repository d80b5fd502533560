# What merging costs a server

## Problem

For each million operations, a server spent 125 CPU seconds and wrote 3 GB on live traffic (target 40 s), and 19 s and 0.76 GB in a fleet's return (targets 10 and 0.4).

## In a fleet

40 real servers ran on seven shared 8-core machines, with a profiler on. The return had 6 laptops with 375,000 operations each, and 1.6 Mbit/s for each link. Caches were
limited to 1 GiB. Each figure is the median server in one run, with the compactions that follow. The later builds also have the work of bulk-merge-cost.md.

| | `5c2c663` | After |
|---|---|---|
| Live traffic at 12,000 operations a second: CPU s per million | 98 | 76, 72 |
| GB written | 2.5 | 0.87, 0.87 |
| A return, on a server without laptops: CPU s per million | 17.4 | 15.3 |
| GB written | 0.75 | 0.57 |
| The same on a home server | 30.6; 1.39 | 30.1; 0.60 |
| Acknowledgement p99 at 12,000 inserts a second, ms: median server; worst | 24, 17; 37, 50 | 16, 13; 32, 36 |

**Only the last target is met, and only by the median server.** The machines were saturated by the old build, whose merges then grew by themselves, so it cost less than
on 2 cores for each server. Hosts matter more than any change here: one machine's servers went from 80 to 33 CPU seconds between two runs, and in the return that
machine took 8.4 before and 6.7 after.

Of 61 profiled seconds of live traffic, the server's own 25,000 SQL edits and the benchmark's polling take 16, seeks 15, memtable writes 5, encoding for neighbours 5 and sealing 3.
Seeks wait for memory: one in the memtable takes about 2 µs. In a return, the last compaction is a quarter of the time.

## Each change

Unless it says "fleet", a figure is CPU seconds, or that and MB written, from one run of `experiments/merge-pieces` on 2 cores of a loaded machine, beside its control. The first three rows
can lack the last compaction.

| Change | Without | With |
|---|---|---|
| A cache of 1 GiB instead of 48 MiB, in pieces of 300 | 108 | 81 |
| Then pieces of 1,200, as pacing gives | 81 | 58 |
| Then memtables of 64 MiB instead of 16 | 58 | 52 |
| A base level of 256 MiB instead of 64, in pieces of 2,500 | 63; 1,721 | 53; 951 |
| The same in pieces of 20,000 | 59; 2,368 | 48; 1,665 |
| The same in pieces of 200,000 | 16.5; 610 | 14.7; 457 |
| 16 sublevels instead of 8 after a large merge, in pieces of 50,000 | 27.2; 862 | 26.3; 730 |
| Common table boundaries, 4 ranges each of rows and indexes, in pieces of 50,000 | 26.3; 730 | 26.3; 593 |
| The same in pieces of 340,000 | 14.2; 460 | 14.4; 492 |
| With 8 ranges (chosen), on 10,000,000 updates in pieces of 600,000 | 19.9; 779 | 18.2; 620 |
| With 32 ranges, which gives a small ingestion up to 68 files | | 17.2; 580 |
| Decoded recent entries: fleet, time to serve neighbours and seal | 15.6 | 8.9 |
| Splitting queued merges: fleet, ingestions and compactions of a server | 38 to 81; 5 to 19 | 0; 1 |
| The row cache, at 64 MiB: fleet, time in local commits | 6.2 | 3.6 |

- **The base level of 256 MiB had never been in effect.** The guard limited it to a quarter of the reserve, 64 MiB, on every disk, so 1 GB had three levels below L0. Logging each compaction showed it.
  On the 10,000,000 updates, neither the larger base level (19.3; 827 to 18.4; 795) nor the deeper L0 (to 19.9; 779) gained much.
- **Pacing** aligns a loaded node's merges with its announcements. In the protocol's simulation, 12 nodes went from 11.9 to 4.6 merges a second, and median visibility from 469 to 507 ms.
- **A server that fell behind stayed behind.** Its merges exceeded a Pebble batch and were ingested, and every fourth then rewrote the base level.
- **A pause in a transfer counted as idleness**, since live commits waited behind the bulk data, and started a compaction between two merges. Arriving segments now count as writes.
- **Most of the 3 GB never reached the disk.** Linux cached each 256 KiB of log padding in large folios, and charged the process for a whole one at each commit: 84 KB in a test where the
  device received about 6. Padding in writes of 16 KiB is charged 7 KB. That corrects the figure and saves the device nothing; it is most of the gain in writes on servers that take edits.

A store below 100 MiB is not partitioned. The fleet's last return had 4 ranges, and its live traffic none.

## What it costs elsewhere

- A server's peak memory under live traffic is 1.3 GB instead of 0.55. Laptops keep their limits.
- One laptop's return took 0.82 to 0.85 s, against 0.84 to 0.85, in three runs each in turn. The acknowledgement p99 stayed at 2 ms, but the longest was 11, 17 and 21 ms, against
  20, 4 and 8. An ingestion now has more files to add under the write lock, which may be why.
- The 16 cases of `meshbench sql` without sysbench took 0.76 to 1.12 times as long as before, in two runs of alternating rounds. No case lost more than 8% in both.

## What failed

- **A large row cache gained merges nothing** (37.8 and 38.3). Of 1,700,000 row lookups, 25% find nothing and 42% repeat, but the cache saved only 8% of the time in seeks. Probably the repeats
  are of small lookup tables. It stays at 4 MiB for transactions, which read each row four times.
- **A large cache gained a return nothing.** On these machines the first touch of a page costs about as much as the two or three reads that it saves. A large merge no longer grows the cache.
- **Huge pages** for the C heap: 40.9 and 41.7. **One worker** for small merges: 38.3 and 39.2.
- **Splitting only the flushes** at fixed keys wrote 548 MB instead of 460. The ingested tables need the same boundaries.
- **Ten servers on two machines** showed no gain: they were overloaded, and their own SQL was 45% of their time.
- **A first result of 0.22 GB was false.** The benchmark read the counters before the last compaction had begun. It now waits for that.

## What is left

Not built: a filter of all row keys, which by the profile would save inserts about 3 s, and blind writes. Leaving a return's five sublevels uncompacted would meet the target for writes,
and slow every later read. The return of 30,000,000 operations was not repeated.
