# Scaling beyond the main job

The figures here precede one-pass-merge.md, which fixed the 10,000,000 operations, and acknowledgement-latency.md.

## Problem

The main job had been tuned at one size (main-job-speed.md). Three things could break at others: the levels that each batch
adds while compactions are postponed, seeks in a database that no batch reads whole, and one server that merges and serves
for a whole clinic at once.

## Measurements

`meshbench return` on a quiet 32-thread virtual machine, generated workload, 300 edits/s on the server, three runs each in
turn. Every run's rows and conflicts were correct. The 30,000,000-row runs overlapped the first two rows' runs, on other cores.

| Case | Cores a node | Seconds | Ratio of medians | Target | Laptop CPU s | Laptop peak MB | Server p99 during the sync, ms |
|---|---|---|---|---|---|---|---|
| 1,000,000 down, 3,000,000 rows | 4 | 2.79, 2.62, 2.78 | 1 | | 9.0–9.6 | 415–421 | 8.8–9.6 |
| 5,000,000 down | 4 | 16.34, 15.49, 14.82 | 5.6 | 12 at 10,000,000 | 53–60 | 464–490 | 6.8–7.6 |
| 30,000,000 rows | 4 | 3.49, 3.51, 3.52 | 1.26 | 2 | 12.0–12.2 | 409–432 | 6.6–8.1 |
| One laptop | 2 | 5.10, 4.09, 3.62 | 1 | | 6.9–9.8 | 388–401 | 12–17 |
| 15 laptops | 2 | 13.54, 13.84, 14.47 | 3.4 | 4 | 17–21 | 397–414 | 502–690 |

- A backlog of 10,000,000 was not prepared on that machine: 5,000,000 took 13 minutes to write through SQL.
- Up to 5,000,000, reads hardly slow down: an operation costs 11.4 µs of CPU against 9.5. For 10,000,000, see below.
- Ten times the rows cost little, because a batch reads at most one block per operation. The files were in the page cache.
- 15 laptops are within the target by the medians, and at 3.997 for the worst run against the best. Each laptop also receives
  whatever the others have uploaded by then, up to 700,000 operations.
- **Open: the server's edits wait up to 1.3 s while 15 laptops return.** It used 1.5 of its 2 cores and 550 MB. All 32 threads
  were pinned to nodes, so the load generator had none, and 16 nodes shared one disk. See below.
- At 30,000,000 rows, on a RAM disk and beside other work, the import took 376 s and `join` 67 s, against 39 s and 10 s.

The changes below were measured on a busy machine, with the variants running at the same time. Compare only within a table.

## 10,000,000 operations: the target is missed

On a RAM disk with 4 cores a node, alternating: 56.2, 38.8 and 59.6 s against 2.35, 3.16 and 2.60 s for 1,000,000. That is 22
times by the medians and 12.3 for the best pair; the target is 12. The laptop used 121 to 176 CPU s and peaked at 501 to 505 MB
(526 under the profiler). A fourth run, with the machine nearly quiet, took 59.6 s and 211 CPU s, so load is not the cause. Seeks were 40% of its profile and
compactions 14%. The table grows to 6,600,000 rows, and each of 30 batches reads most of its blocks. The one compaction thread probably falls behind
as well, which leaves more levels to seek in. No fix has been tried.

## Many laptops stall the server's edits

With 15 laptops and smaller backlogs, 3 of the server's 8 CPU s went to re-encoding small or partly requested log entries, once
per laptop and all at once. A semaphore that admitted half as many large re-encodings as there are cores gave:

| Server's cores | p99 ms without | with | Seconds without | with |
|---|---|---|---|---|
| 4 | 387, 483, 684 | 122, 99, 172 | 4.48, 4.60, 3.72 | 3.41, 3.63, 3.08 |
| 2 | 972, 550 | 147, 124 | 4.82, 3.87 | 5.28, 5.14 |

The store has that semaphore. The full-size run with 15 laptops was not repeated with it.

## A slow link

At 2 Mbit/s a segment takes 1.8 s to arrive, so the 400 ms wait for a batch never collected a second one. A laptop's profile
had 44% in seeks and 26% in compactions: about 60 batches each read most of their rows' blocks and added a level.

A constant wait of several seconds would hold back the first commits of every transfer. The wait is instead a quarter of the
response's age, from 400 ms to 8 s. A complete response is still applied at once, with everything that has arrived before it.

| Wait | Seconds | Link busy | Laptop CPU s | Laptop peak MB |
|---|---|---|---|---|
| 400 ms | 113.8 | 97.1% | 63.9 | 516 |
| A quarter of the age | 113.7 | 97.2% | 29.4 | 467 |

The price: late in a slow transfer, commits show up to 8 s after they arrive, and a laptop that is killed fetches them again.
A cut loses none of them.

## Import

3,000,000 rows, one table after another, 4 runtime threads. The request's goroutine was the critical path: it parsed, encoded
and inserted every record, while the commit's parallel stages took a third of the time. Each row adds to the one above.

| Change | Seconds, two rounds | CPU s |
|---|---|---|
| None | 88.4, 62.3 | 126, 119 |
| Pass a `DATETIME` in MySQL's form through, instead of trying 15 layouts and converting it twice | 77.3, 51.0 | 109, 95 |
| Encode records on one goroutine and insert them on another | 68.4, 43.1 | 105, 89 |
| Allocate the commit's body once | 41.0 and 41.9 in the second | 84, 84 |

Reading the file on a second goroutine was rejected: after an error the handler would have to wait for that goroutine, which
can be blocked on the client. So the inserter is the one that moves.

None of this changed the peak, 860 to 960 MB for a largest table of 460,000 rows. An import is one transaction, whose write
set, operations and merged rows are all in memory at its commit. Lowering it needs a write set that spills to disk.
