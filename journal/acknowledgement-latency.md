# What a commit waits for while its node syncs

## Problem

A server must acknowledge 300 edits a second within 10 ms at p99, and 100 ms at worst, while it syncs. It met that for one
laptop on a quiet machine only (main-job-speed.md). Edits waited over a second while 15 laptops returned (scaling.md), and the
fleet's burst had a p99 of 41 to 53 ms (fleet-runs.md).

## Method

Execution traces of the server (`serve --pprof`, `/debug/pprof/trace`) during `meshbench return`, summed by what each SQL
goroutine was waiting for. "15 laptops" is `--laptops 15 --scale 0.25 --backlog 400000 --laptop-backlog 30000 --cores 4
--laptop-cores 1`, on a RAM disk unless a line says otherwise. Runs had a nice value of -15.

**The machine was overloaded, so the percentiles below compare builds and show nothing about the targets.** In one such run the
kernel's statistics gave the server 1.3 of its 4 cores, and its threads spent more time in the run queue than running. Counts are more
reliable, and so is the test with a simulated disk.

| Cause | How it showed | Now |
|---|---|---|
| The Go scheduler | 15 laptops: 4 or more goroutines of bulk work competed for the 4 cores for 48 to 63% of the time | 6 to 12% |
| Other writers' fsyncs | Up to three fsyncs for one commit | Two |
| The file system's metadata | Every fsync extended the log file | One in about 400 |
| An ingestion | 12 to 31 ms under the write lock | Unchanged |
| The disk itself | One laptop, real disk: most waits above 7 ms were one `fdatasync` that took as long | Unchanged |

## The fsync leaves the write lock

The lock was held through the fsync, so a commit could wait for the rest of one group's fsync, then a merge's, then its own. Now a
writer adds its batch without a sync, and becomes the base of the next writer. It then releases the lock, syncs the log and
publishes every write up to its own.

Three things that the lock used to guarantee needed code of their own:

- A refusal reveals the write that caused it, and an immediate retry would lose again. So refusals wait for the fsync too.
- A merge starts from the durable view, so it must also replay the groups that were unsynced when it started.
- An ingestion that overlaps no memtable goes straight to the manifest. It could survive a power cut that loses the commits which
  it replayed, so it syncs the log first. We found this by reading Pebble, and the test for it fails without that sync.

With every fsync slowed to 10 ms, 300 commits a second, and a merge of 240 operations every 20 ms (three alternating runs):

| | p50 | p90 | p99 |
|---|---|---|---|
| Before | 22.2–22.5 ms | 31.6–32.0 | 45.7–46.0 |
| After | 17.0–17.2 ms | 21.6–22.0 | 42.1–49.3 |

That p99 did not move. We attribute it to the log's rotations, which cost two more fsyncs each and are frequent in a new store.

We expected 32 clients to lose throughput, because groups no longer collect during an fsync. They did not: 5,169 and 3,314
commits a second against 3,557 and 3,478, while MariaDB in the same rounds ranged from 5,755 to 7,815.

## The log is padded with zeros

Pebble preallocates each log file, but an fsync must still record the new size and extents. It avoids that by recycling files,
which helps only after the first few memtables. The store now writes up to 256 KiB of zeros ahead of the records.

| 700 bytes and `fdatasync`, in turn, ext4 without a journal | p10 | p50 | 2,000 of them, two runs |
|---|---|---|---|
| Appended | 0.32 ms | 0.52 ms | 1.41 s, 2.19 s |
| Preallocated | 0.31 ms | 0.50 ms | 1.45 s, 2.13 s |
| Padded | 0.22 ms | 0.40 ms | 1.09 s, 1.85 s |

Through SQL, one client made 396 and 467 commits a second with padding, against 371 and 320 without. Preallocation gains nothing, and
took up to 50 ms on a RAM disk, so it is gone. A file system with a journal should gain more; none was available.

The rest of the store's share is small. Of the CPU time of `BenchmarkDurableCommit` with one client, 30% is the log's `write` and
`fdatasync`, 16% the pipeline, and 5% each the check of free space and the wake-up of Pebble's log goroutine.

## One count for all bulk work

Merges left a core free, but decoders, re-encoders and compactions each had a limit of their own, and decoding and encoding could fan out
to all cores again. All now share one count, whose limit is the cores minus one for a second after each local commit.

| Three alternating runs | Before, p99 ms | After | Before, longest ms | After |
|---|---|---|---|---|
| 15 laptops | 2,067; 1,435; 1,323 | 124; 107; 129 | 4,336; 2,612; 3,072 | 166; 300; 321 |
| One laptop, RAM disk | 53; 32; 31 | 20; 18; 74 | 131; 59; 61 | 75; 57; 124 |

The first row includes the cache of decoded entries below. With neither this change nor the two above, its p99 was 468, 2,861 and 793 ms.

The price is paid by large requests beside local writers. In one run of `meshbench features` each, the three reverts took 0.63,
0.92 and 0.90 s against 0.75, 0.78 and 0.86 s, and stalled the edits for 22, 50 and 34 ms against 44, 73 and 86. `verify` stalled them for 89 ms
against 274.

- **The first version woke every waiter after every task.** Six or more goroutines of bulk work were then runnable for 5 and 7% of the
  time. Granting cores in order made that 0.6 and 0.8%.
- **A plain semaphore around each task would deadlock**, because tasks start pools of their own. The caller of a pool therefore always
  works, and only its additional workers wait.
- **More runtime threads than cores** should let the kernel favour SQL while the collector takes a core. One more gave a p99 of 20,
  23 and 64 ms against 20, 18 and 74 for one laptop. Four more were within the noise for 15. Not kept.
- The encoders of a state sync are not counted. Its stall was 64 to 91 ms with either build.

## Re-encoding for each laptop

We had blamed the small entries. A count showed that 87% of the decoded operations came from **two** large entries, decoded 97 times: the one
in which the laptops had left, and the one in which their first requests ended. Each request was for a different part, so caching
responses would not have helped. The store keeps the last two partly requested entries decoded, which took the decoding from 2.0 to 0.5 CPU s.

The encoding remains, at about 29,000 operations a laptop (2.7 of the server's 17 CPU s here): the rest of the entry in which it left, and the
unsealed end of the log. It does not grow with the backlog. Cutting responses at points chosen by commit hashes would let laptops
share most pieces. It was not built: the pieces must be small to match, and each receiver would then seal them again.

## A local burst

`meshbench fleet run --servers 3 --laptops 2 --burst 8s --burst-rate 1000` on the real disk, in turn. The later
build has all of the above, and unrelated changes too. The 640-node burst was not repeated.

| Build | p50 ms | p99 ms |
|---|---|---|
| `e094591` | 17.7, 16.7, 4.2 | 142, 122, 32 |
| After | 14.3, 7.5, 1.7 | 138, 35, 8 |

## An ingestion still stalls writers

One ingestion of 31 ms had 19 ms in seven fsyncs: the redo table, the directory three times, and three of the log, which Pebble rotates twice.
The rest was opening, linking and unlinking files. Pebble blocks all writes during five of the seven, so releasing our lock would gain little.
Overlapping the directory's fsyncs with the log's could save two, but would reorder Pebble's writes behind its back.
