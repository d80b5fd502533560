# One fsync's time for a commit, and none under a lock

## Problem

With 20 ms for each fsync and 30 returning laptops, a server's acknowledgement p99 was 8 to 9 s, against a goal of 100 ms. A commit waited for up to
four fsyncs: the log's and then the watermark's, of the running group and then of its own. That is 85 ms, at which 32 connections barely carry 300 edits a second. Each
ingestion also held the write lock for seven fsyncs, so the queue in the client never drained.

The floor is the rest of a running fsync and one's own: 30 ms on average, and 40 at most.

## Where the log lives

| Option | For | Against |
|---|---|---|
| Files of commits outside Pebble. Rows wait in memory, and a start derives them again. | The plan. Rows are not logged, which saves most of 312 MB for each million live operations. | At 16 µs an operation, a replay of 3 s allows checkpoints of about 200,000 operations, hardly more than a memtable holds. After an upgrade, the replay would use other merge rules than the acknowledged commits did. Writes that no commit implies need a physical log as well. Readers, checkpoints and salvage each need a second implementation. Not built. |
| The same with Pebble's batches | A simple replay | Every `Batch.Commit` needs a wrapper, and the damage checks a second format. Not built. |
| **Pebble's log, queued in the file system under it** | Recovery, salvage, branches and the logs of older formats stay as they are. The memtable is the deferred store, and its flush the sorted checkpoint. | Rows are still logged. `pebble.Sync` no longer means durable, so the linter forbids it. |

Pebble's writes, syncs and rotations only append to a queue. A goroutine that needs durability runs a *round* for the oldest file. Two rules keep Pebble's
invariants: a file is durable before the next exists, and the manifest is written only after the queue and the directory are synced.

## Telling damage from a torn write

The plan was a second copy of the last record in the log's own file, under one fsync. **That cannot name what was lost with the whole file.** Let commit 10 be acknowledged,
the power fail, and the file be lost. The watermark lags, and names commit 9. A peer returns commit 9, and the node believes that it has everything back. Only
a second file that is durable before the acknowledgement prevents that.

So the copy is in the watermark, and the two files are synced concurrently. If only the watermark's write survives, the copy completes the log. It also
repairs damage to the last write, which used to lose that commit. A write above 32 KiB (1 MiB on a slow disk) gets no copy, and the next round's watermark confirms it.

Commits a second as a fraction of MariaDB's, from `meshbench sql --scale 0.01` on an idle machine, one figure for each run:

| | 1 client | 32 clients |
|---|---|---|
| Before | 0.43, 0.43, 0.39 | 0.55, 0.55, 0.52 |
| The queue, with the two fsyncs in series | 0.42, 0.37, 0.43 | 0.61, 0.54, 0.55 |
| **Concurrently** | 0.49, 0.51, 0.51 | 0.58, 0.55, 0.66 |
| That, with at most one unsynced group | 0.49, 0.51, 0.48 | 0.63, 0.62, 0.61 |
| With at most two | 0.43, 0.49, 0.47 | 0.57, 0.57, 0.61 |
| No fsync of the watermark, which bounds the gain of a single file | 0.55, 0.57, 0.55 | 0.64, 0.74, 0.69 |
| The final build, `098c156b` | 0.51, 0.48, 0.47 | 0.62, 0.61, 0.59 |

The middle five rows alternated on one machine, and the first and last ran on others. **The goals of 0.7 and 0.9 are missed**, and a single file would miss them too. A lone
commit takes 0.86 ms, and MariaDB's 0.43. Of the server's CPU time, fsyncs have 14%, waking threads 10%, SQL 16%, the fold and its checks 9%, and the batch 11%.

## What else a commit waited for

Goroutine dumps every 25 ms during a return showed the second and third of these.

| Wait | Now |
|---|---|
| The table with an ingestion's redo batch was written and synced under the write lock. | While local commits run, the batch goes through the log, and the table is a marker that is written beforehand. |
| Closing the oldest snapshot makes Pebble look for a compaction, which takes the manifest's lock. A flush holds that for several fsyncs. | Snapshots are closed in the background. |
| Pebble calls `sync_file_range` as a probe whenever it opens a file, so for each ingested table. The benchmark delays that call; **a real disk would not**. | Tables and log files are opened without the probe. |
| A checkpoint synced each of its files under the write lock. | They are synced afterwards. It still holds the lock for one round, for the copy of the log, and while Pebble waits for the manifest. |
| Clients of a slow disk formed two alternating groups. | A shared round of 8 ms or more delays the next by a sixteenth. In virtual time, with 200 ms fsyncs, 20 commits of each of 64 writers took 40 rounds, and now at most 22. |

With 8 laptops on a loaded machine, the queue and the first change gave a p99 of 595 and 575 ms. The next two, which were not measured apart, made that 370 and 112.

`meshbench return --scale 0.3 --clinics 3 --laptops 30 --backlog 75000 --laptop-backlog 50000 --linked-server --shared-mbit 1000 --fsync-delay 20ms`, with 2 cores
for each laptop, on an idle machine for each build. The builds did not alternate, and the later one has unrelated changes too. Every run was correct.

| | `ff2d0f18` | `098c156b` |
|---|---|---|
| Slowest laptop, s | 10.3, 10.1, 10.2 | 6.8, 6.2, 6.3 |
| Acknowledgement p99, with the 5 s after the sync, ms | 8,599; 8,713; 8,078 | 98; 82; 92 |
| During the sync alone: median | 86; 84; 85 | 40; 39; 39 |
| p99 | 8,896; 9,044; 8,578 | **119; 106; 117** |
| Longest | 10,072; 10,094; 9,570 | 184; 176; 186 |

Pebble gives an ingestion a log file of its own, so the next commit waits for four rounds. Syncing those files together needs a recovery that discards
the files which the watermark does not name. A stale watermark would then lose commits silently, so that was not built.

A start with 40 MB of log and a server's memtable took 0.78, 0.80 and 1.68 s. A crash during a flush can leave more, which was not timed.

Omitting the padding after a large write took a million live operations from the 967 MB of an earlier measurement to 750.

## What failed

- **Pebble records in each chunk how much it has synced**, and that is now too much. Recovery ignores those claims if the watermark is of format 4, and cuts a torn
  log before Pebble reads it. Without a watermark it believes them, and can then report a torn write as damage.
- **Two slots with a header each.** One truncation removed the copy and the other slot's header, and so all evidence. There is now one header, in the first sector.
- **An empty value as the redo marker** became a deletion in a run without data. The crash tests of state sync found the half-applied ingestions.
- **A large write was confirmed by the round that created the next file.** After a power loss in that round, a truncation of the older file passed for its end, and recovery replayed the newer one over the gap.
  `TestLogDamageAfterPowerLossIsRepairedOrReported` failed that way in about one run of 150. The watermark now gets a round of its own first.
- **`vfs.File.Write` may change its argument**, and does under the race detector. The round now writes a copy.
- One comparison of six variants ran a single binary by mistake, on the shared machine. Its ratios ranged from 0.32 to 0.46, which is the noise there.

## For encryption

The log is only appended to, over zeros or a recycled file. The watermark's header and each copy are overwritten in place, each by one `WriteAt` that starts a sector, so
each needs a nonce of its own. The header ends in zeros unless it lists more than 20 files.

## Why format 3 seemed to write 2.6 times as much as format 2

With 14 laptops, a server wrote 522 MB where format 2 wrote 197. The compaction policy is the same in both. Sampling Pebble's metrics in three alternating runs of each, on new fixtures,
gave the same figures every time:

| MB | Ingested | Base level before; after | Compacted within 9 s |
|---|---|---|---|
| `be1e750` | 171 | 235; 235 | 0 |
| `ec7ec5d8` | 171 | 239; 258 | 122 |

The merge writes the same. In one fixture, 19 MB of its tables land in the base level and not below it, after which that level is compacted. The other store is just below that point, and
does the work later. So the difference depends on the shape of the fixture's tree. These fixtures account for 122 of the 325 MB; the original ones were not kept. Nothing was changed.

## The bytes after a server is killed

With no live edits, 5 Mbit/s and one run each, a kill cost one laptop 1.0% more bytes, and six laptops 60%. So a transfer resumes, and the excess is probably the other laptops' edits,
which the server holds by the second dial. Nothing was changed.
