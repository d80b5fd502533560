# Merging a backlog in one pass

## Problem

A merge held its decoded commits and all its output in memory, so a laptop's 512 MB allowed 340,000 operations a batch. Keys are
random, so each batch read nearly every row block and left a level in which the next had to seek (main-job-speed.md). That was
2.5 of the laptop's 9.8 CPU seconds at 1,000,000 operations, and 85 of 211 at 10,000,000, which took 22 times as long.

## Options

1. **A larger batch in memory.** Tried before: 937 MB and slower, because of page faults.
2. **Stream only the rows to tables.** By estimate 460 MB at 1,000,000 operations, and ten passes at 10,000,000.
3. **Partition the operations by table.** Memory is unbounded when one table takes most of them, as in a bulk update.
4. **An external sort.** Each segment becomes a sorted run in a temporary file. Samples of the runs divide the keys into steps of
   4 MB. A worker merges the runs' parts of one step, folds them and writes the rows straight to a table.

We built option 4. State sync already folded in steps with spilled tables, and both now share `steppedFold`. Segments stay encoded
until the merge takes them, at 35 bytes an operation instead of 211, so a batch can be 72 MiB of them. The sync protocol decodes
only their headers, to order them.

The temporary file is never synced and is deleted within seconds, so it normally stays in the page cache.

## What each change gained

`meshbench return` on the workload with random UUID keys, on an 8-core virtual machine whose equal runs differ by 15%. The variants
alternated. Times are in seconds.

| Change | Without | With | Laptop's CPU s | Peak MB |
|---|---|---|---|---|
| The external sort, with the next two rows | 4.33, 2.48, 2.47 | 1.96, 1.77, 2.23 | 8.8 to 6.4 | 485 to 375 |
| A radix sort for keys, which also copies index entries once instead of twice | profile only | | 0.67 to 0.41 for indexes | |
| One worker decodes, hashes and sorts a whole segment | profile only | | 2.6 to 2.1 for that stage | |
| Start decoding at 32 MiB, and take segments that arrive meanwhile | 2.47, 2.23, 2.40, 2.55 | 2.40, 2.18, 2.46, 2.30 | same | same |

The same comparison on the generated workload gave 4.61, 2.46 and 2.14 s without, and 1.85, 1.66 and 1.96 s with.

The last row is within the noise, but its wall time per CPU second fell in every pair, from 0.30 to 0.29, and the merge starts
0.13 s after link-up instead of 0.30 s. The merge asks for more segments without waiting, so it never holds the merge lock for a
slow link, and the simulator, which runs tasks to completion, needs no change. Two designs that were dropped on paper: a merge that
waits for the network, and decoding ahead into files that the protocol owns, which needs a second form of admission.

That change at first kept the snapshot from before the later segments, which let nodes diverge; see [promise-audit.md](promise-audit.md#the-fault-that-it-found).

Parent lookups now read the keys that appeared or disappeared, on top of the snapshot, instead of the new rows. They need only to know
whether a row is shown, and the new rows are no longer in memory.

## 10,000,000 operations

The generated workload, on the same kind of machine, in turn with 1,000,000 operations.

| Build | Seconds | 1,000,000 beside it | Ratio | Laptop's CPU s | Peak MB |
|---|---|---|---|---|---|
| Before (scaling.md, another machine) | 56.2, 38.8, 59.6 | 2.35, 3.16, 2.60 | 22 | 121–211 | 505 |
| Batches of 64 MiB, and a whole batch buffered behind each (one profiled run) | 26.7 | 2.47, 2.01 | 12 | 94 | 569 |
| Batches of 72 MiB, 80 MiB held in all, and heap growth of 20% instead of 25% | 24.2, 24.9, 24.0 | 2.18, 2.16, 2.23, 2.17 | 11.1 | 86–90 | 484–494 |

Buffering a whole batch had become needless: a link that fills one also delivers the next while its first segments are decoded.
Compactions now wait for up to 8 merges instead of 5 s, which one merge can exceed. The four batches still cost 7 to 11 CPU seconds
per million operations, because each adds a level.

## What failed

- **Profile-guided optimization**: 2.25, 2.03, 2.11, 2.30, 2.42 s against 3.41, 2.79, 2.26, 2.27, 2.16 s. The medians are equal,
  and a cold build takes 8 CPU minutes more.
- **Copying a task's merged operations to one buffer**, as the in-memory path does. The profile showed 0.19 s of cache misses, and
  the runs show no gain. It stays only because both paths then share the code.
- **A first limit of 96 MiB for index changes in memory.** This workload has about that much, so some runs spilled them and took
  0.1 s longer. It is 112 MiB.

## A fault that taking later segments caused

The merge took its snapshot first. A local commit made after it could reach the peer, be overwritten there, and that overwrite could arrive in
a segment that the same merge still took. The merge then replayed the local commit on top, as if the two were concurrent, and this node alone showed the
overwritten version again. The simulator runs a task to completion, so it could not find this; the fleet's checker did on its first run with large
backlogs (promise-audit.md). The snapshot is now taken after the last segment, and every merge refuses to replay a commit on which it depends.

## Noise, and builds without cgo

**The first run after a few idle minutes was often 30 to 150% slower**, whichever build it was: 4.33, 3.01, 3.41, 4.03 and 4.21 s, each
followed by runs of 1.5 to 2.8 s. It also had the worst latency. We guessed that the host takes back a virtual machine's free
memory, and a test was inconclusive. Touching 8 GiB did take 34 s the first time and 14 s the second, or 16 and 7 µs a page. But runs right after
that were still slow (3.10 and 2.78 s), and those on a second machine that had only been idle for 150 s were not (2.12 and 2.32 s).

**Builds without cgo are no longer clearly slower**: 2.45, 1.95, 2.76, 2.34, 2.59 s, alternating with the runs of the first bullet
above. They allocate each block that they read on Go's heap, and now read a third as many.

## What is left

Of 7.5 CPU seconds: decoding and hashing 1.7, the operations' sort 0.8, seeks 1.2 (of which reading blocks 0.4), applying and encoding
rows 1.5, tables 0.8, index sorts 0.4, constraints 0.5, and the link and the upload 0.4. No function has over 4%, apart from copying.
The last three stages keep only three of four cores busy, and overlapping them would gain about 0.1 s.
