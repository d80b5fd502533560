# The main job's speed

## Method

Unless a line says otherwise: the workload on which other databases were measured (random UUID keys, 80 tables, 3,000,000
rows), `meshbench return` on an 8-core virtual machine, 4 cores a node, one run per variant. Equal runs differed by 10 to 15%,
so smaller gains below are taken from CPU profiles, not from the clock. docs/reference/performance.md has the repeated, alternating runs.

## Roofline

The laptop is the bottleneck: the server sends stored segments and merges only 50,000 operations.

| Resource | Unavoidable work | Time at the limit |
|---|---|---|
| Network | 36 MB | none on loopback; 145 s at 2 Mbit/s |
| Disk | about 260 MB of tables, and a few fsyncs per batch | about 0.3 s, in parallel |
| Memory bandwidth | 480 MB of row blocks read once, about 1 GB copied | about 0.2 s |
| CPU | decode and hash 1.1 s; one seek in each of 870,000 rows 1.0 s; fold 1.0 s; sort 0.7 s; parent lookups 0.5 s; build tables 1.0 s | 5.3 s, or 1.3 s on 4 cores |

The CPU line is an estimate from profiles, for a single batch on a compacted store. The job is CPU-bound, and uses about 10 CPU
seconds. Most of the difference is the price of the 512 MB limit: the backlog takes three batches, random keys make each read
nearly every row block, and each adds a level that the next must seek in.

## What was tried

The baseline took 5.1 to 5.6 s, 14 to 15 CPU seconds and 710 MB (baseline.md). The first two changes precede it.

| Change | Gain by itself |
|---|---|
| Postpone compactions during a series of large merges | 1.4 CPU s move to after the job |
| Copy a task's operations to one buffer before folding them | 1.1 s of cache misses became 0.4 s |
| Take the block cache out of use while no local writer is active | 15.7 to 13.9 CPU s; 633 to 545 MB |
| Wait up to 400 ms for a batch to fill | The first batch, of under 30,000 operations, had taken 0.47 s |
| Batches of 340,000 operations instead of 250,000 | Three passes over the rows instead of four; not timed alone |
| Grow the heap by 64 MB or 25% instead of 100% | About 460 MB in spite of the larger batches; collections cost 0.4 CPU s |
| Write tables in 512 KiB system calls instead of one per block | 1.8 to 0.7 CPU s of writing |
| List operations by table in parallel | Removes a serial step of 0.1 s a batch; not timed alone |
| Store sorted index runs in order, start long sorts first, and overlap fsyncs | Within noise: 2.73–2.98 s against 2.66–3.10 s |
| Leave one core to local writers | With the changes above, the server's p99 during the sync fell from 17–23 ms to 8–11 ms |

The cache result was a surprise. A merge reads each block once, so the cache cannot help, but it also costs: every read
allocated cold memory and evicted another block. With a small cache the allocator hands back the block just freed.

## What failed

- **One batch for the whole backlog.** It should save two passes over the rows. It took 4.66 s and 937 MB, against 3.79 s and
  745 MB for batches of 500,000: first touches of fresh memory are page faults, which are dear in a virtual machine.
- **Twice as many runtime threads as cores**, so that the kernel would favour the SQL connections. In the one run that tried
  it, together with the single batch, p99 rose to 36 ms.
- **Transparent huge pages** for the whole process: 2.8 to 3.7 s, no better, and p99 about doubled.

## Left alone

- **Builds without cgo take about 25% longer** (4.1 s against 3.3 s, both under the profiler). Pebble then allocates every block
  that it reads on Go's heap, an estimated 1.5 GB of garbage per job, and has no option to reuse buffers outside compactions.
- **Skipping parent lookups** (0.6 CPU s). A child's author saw its parent, so only deleted parents can be missing. That stops
  being true with `foreign_key_checks=0`, reverts, composite keys merged from two edits and concurrent `ADD FOREIGN KEY`, and one
  missed case would make two nodes list different conflicts.
- **Streaming rows to tables during the fold**, which would fit two batches in the memory of three. The replay of local commits
  would have to read them back from files.

## Trade-offs

| Question | Chosen | Where the other side is measured |
|---|---|---|
| Prior values sent or captured on apply | captured: sending costs 5.5 bytes per operation | prior-values.md, segment-format.md |
| Keys sent or referred to | sent, once per segment: references give about 28 bytes instead of 35, but decoding would need the store | segment-format.md |
| Batch size against memory | 340,000 operations | above |
| Segment size against resumability | 16,384 operations | segment-format.md |
| Re-encoding per peer or serving stored segments | stored: the server reads the backlog in 0.1 s, and encoding it costs 2.3 to 2.7 CPU s | segment-format.md |

## The alternating runs

`13a1a37` against `baseline` and SQLite 3.40.1, in turn on a 32-core virtual machine that ran nothing else. Every meshdb run's rows
and conflicts were correct. docs/reference/performance.md has the method and the latencies.

| System | Seconds | Laptop CPU s | Laptop peak MB |
|---|---|---|---|
| `13a1a37` | 4.17, 3.19, 2.12 | 12.6, 11.0, 7.1 | 480, 481, 463 |
| The same without cgo | 4.73, 4.15, 2.90 | 14.6, 14.2, 10.0 | 488, 504, 493 |
| The same on 2 cores | 5.88, 7.37, 5.04 | 10.9, 12.2, 9.2 | 469, 451, 468 |
| `baseline` | 3.57, 2.91, 3.89 | 12.0, 9.6, 13.0 | 697, 706, 726 |
| Plain SQLite, download | 9.20, 8.46, 10.88 | | 1,432 |
| Session extension, download | 18.01, 19.62, 22.59 | | 1,474 |
| Plain SQLite, upload | 1.81, 1.88, 1.98 | | 476 |
| Session extension, upload | 2.50, 2.64, 2.59 | | 527 |

**Two expectations were wrong.** SQLite takes 9.2 s here, not the 15 s from which the 3.7 s target was derived, so the ratio of
medians is 2.9 and misses 4. And `baseline` takes 3.6 s on a quiet machine, not 5.3 s: most of the apparent gain over
baseline.md was that machine's load. These runs establish only the lower memory.

They do not rule out a gain in time, or a regression in latency (p99 of 10 to 24 ms against 7 to 8). The host reported that the
virtual CPUs waited 76, 113 and 87 s during the three rounds of `13a1a37`, and 0.2, 0.3 and 3.3 s during the others, and equal
work cost 7.1 to 12.6 CPU s. Other tenants would explain that, but not why it struck the same side three times. Twenty minutes
earlier, on another such machine and the generated workload, `a26b913` waited under 1 s a round and took 2.46 to 2.85 s with a p99
of 7 ms.

A repeat at `--scale 0.3` of the generated workload, with one variant a round and the order reversed, waited 0.01 s a round.
`9abe1cb` took 0.57, 0.67, 0.68 and 0.66 s and `baseline` 0.86, 0.74, 0.75 and 0.91 s, with p99 of 4.7 to 6.2 ms against 5.7 to 7.1.
That points to the host, but 300,000 operations fit in one batch, so the full-size comparison still needs repeating.

## After the merge in one pass

one-pass-merge.md removed the repeated passes, and with them the first and third items under "Left alone". The comparison was then repeated on
`94a5a5e`, with under 1 s of waits for the host in any round. meshdb's median was 1.87 s against SQLite's 9.18 s, and in a second series
1.78 s against 3.04 s for `baseline`. The laptop uses about 6 CPU seconds, against the 5.3 of the roofline's estimate. It keeps 3.3 of its 4 cores
busy: 0.13 s pass before the first segments arrive, and the index sorts and constraint checks end unevenly.

One of the 13 runs on 4 cores with cgo had a p99 of 37 ms, from a stall of 81 ms in the 5 s after the sync. Its cause was not found.
