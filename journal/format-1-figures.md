# The figures of format 1

These runs set the targets of format 2. They are also the last measurements beside MariaDB, of scaling, and of visibility on 640 nodes.

[Benchmarks](../docs/internals/benchmarks.md) describes each `meshbench` command and how it checks its answer. Every `return`, `features` and
`sql` run on this page passed its checks. **Missed targets are in bold.**

Unless a section says otherwise, the figures are from commit `94a5a5e`, built with cgo by Go 1.26, on an otherwise idle
virtual machine: 32 AMD EPYC virtual CPUs, 125 GiB, ext4 on a virtual disk, Linux 6.18. Each node is pinned to its own 4
cores, the link is loopback, and the files are in the page cache. On smaller, shared machines the first run after a pause took
up to 4.2 s, with a p99 of 40 ms.

## A laptop returns

The database has 3,000,000 rows in 80 tables. A laptop sends 50,000 operations and receives 1,000,000, while its server takes
300 edits a second. The time ends when both nodes have made the other's commits durable and show them.

```sh
bin/meshbench return --fixture clinic --runs 3
bin/meshbench return --fixture clinic --runs 3 --cores 2
bin/meshbench return --fixture clinic --link-mbit 2 --round-trip 200ms --cut-every 30s --edit-rate 0 --tail 0
```

| Figure, for each run | Target on 4 cores | 4 cores | 2 cores |
|---|---|---|---|
| Seconds | 3.7, then 2 | 2.00, 1.90, 1.84 | 3.13, 2.74, 3.02 |
| Server's acknowledgement p99 in ms, until 5 s after the sync | 10 | 6.1, **36.6**, 7.1 | 19.7, 21.7, 23.0 |
| The same, during the sync alone | | 7.8, 8.7, 10.9 | 34.8, 31.8, 39.9 |
| Longest acknowledgement in ms | 100 | 9.5, 81.0, 20.8 | 83.1, 53.1, 93.1 |
| Bytes on the socket per operation | 40, then 28 | 27.4 | 27.4 |
| Laptop's peak memory in MB | 512 | 380, 398, 359 | 336, 333, 333 |
| Laptop's CPU seconds | | 6.7, 6.4, 6.1 | 5.8, 5.2, 5.6 |

At 2 Mbit/s with a 200 ms round trip and a cut every 30 s, one run of `d2d59c1` took 117 s. The link was 94.0% busy (target 90%),
and carried 27.6 bytes per operation, against 27.4 without cuts (target: under 5% sent twice).

### Beside SQLite and the baseline

These comparisons use a second workload of the same size, with random UUID keys:
`bin/meshbench return --workload DIR --authors 1 --fixture FIXTURE`. Its generator and SQLite's driver are not in this repository.

SQLite 3.40.1 only applies the download, from a local file, with no network and no concurrent edits. It uses WAL and
`synchronous=FULL`, and its time excludes the checkpoint (1.7 to 2.2 s). Plain SQLite gets the 857,325 net row changes sorted by
table and key, as prepared statements in one transaction, with foreign keys off. The session extension applies one changeset with
foreign keys on, and omits each conflicting change. The systems ran in turn, in three rounds.

| System | Seconds | Median | Acknowledgement p99, ms | Longest, ms | Peak MB |
|---|---|---|---|---|---|
| meshdb | 1.82, 1.81, **2.47**, 1.77, 1.97, 1.91 | 1.87 | 5.5–8.0 | 27 | 397–431 |
| meshdb without cgo | 2.10, 1.81, 2.02 | 2.02 | 6.0–7.9 | 25 | 392–402 |
| meshdb on 2 cores | 3.15, 2.92, 3.41 | 3.15 | 9.4–37.9 | 82 | 376–391 |
| Plain SQLite | 9.12, 10.05, 9.18 | 9.18 | | | 1,432 |
| SQLite's session extension | 18.44, 24.45, 19.01 | 19.01 | | | 1,474 |

By the medians, meshdb is 4.9 times as fast as plain SQLite (target 4) and 10 times as fast as the session extension. Its slowest
run is **3.7 times** as fast as that median. An operation takes 34.4 bytes on the socket; the session extension's changeset takes 57
after zstd.

The tag `baseline`, the first build that did the whole job, ran in turn with this one on another machine of the same kind:

| Build | Seconds | Median | Laptop's CPU seconds | Acknowledgement p99, ms | Laptop's peak MB |
|---|---|---|---|---|---|
| meshdb | 1.60, 1.77, 1.78, 2.33 | 1.78 | 5.3–7.9 | 5.5–7.7 | 402–444 |
| `baseline` | 3.07, 3.01, 3.01, 3.62 | 3.04 | 10.1–12.5 | 7.0–8.9 | 605–739 |

## Other features

`bin/meshbench features --fixture clinic`, one run. The stall is the longest wait of the server's 300 edits a second, and
its target is 100 ms.

| Request | Time | Target | Stall, ms |
|---|---|---|---|
| Revert an update of 100,000 rows, 5,000 of them edited since | 0.55 s | 1 s | 28 |
| The same for an insert | 0.59 s | 1 s | 44 |
| The same for a cascading deletion | 0.66 s | 1 s | 43 |
| Create a branch | 10 ms | 50 ms | 7 |
| Join and group 366,000 encounters on a branch | 0.83 s | | 7 |
| Merge a branch with 100,000 updated rows | 0.76 s | 1 s | 30 |
| A row's history | 2 ms | 50 ms | 2 |
| `meshdb log`: the last 1,000 commits; one row's | 54 ms; 34 ms | | 3; 3 |
| List 116,000 conflicts | 1.16 s | | 14 |
| First copy of 3,350,000 rows, 281 MB on the socket | 7.4 s | 10 s | 91 |
| `gc` of 82,000 tombstones and all history, from 967 to 712 MB on disk | 11.7 s | | 19 |
| The laptop's return after that `gc`, by state sync, 30 MB on the socket | 3.2 s | 10 s | 44 |
| `ADD COLUMN` on 366,000 rows, 4.9 kB on the socket with the TLS handshake | 3 ms | constant | 4 |
| Import 100,000 rows | 0.59 s | | 83 |
| Export 366,000 rows as CSV | 1.73 s | | 26 |
| `verify` 3,480,000 rows | 5.2 s | | 36 |
| Start after `kill -9` | 0.11 s | | |

Over 10,000,000 commits, each filter of `log` took at most 0.11 s in one run of `BenchmarkLongLog`. A query of `mesh_commits` that
filters by something other than ID, author, kind or time reads the whole log, in 12 s.

## SQL beside MariaDB

`bin/meshbench sql`: 1,000,000 rows, MariaDB 10.11, sysbench 1.0.20. Rates are a second: the median of three alternating
rounds, with their range. The target is twice MariaDB's time or less. A long scan reads ahead on a second core.

| Case | meshdb | MariaDB | Time ratio |
|---|---|---|---|
| Row by primary key | 4,246 (3,902–4,503) | 4,573 (4,524–4,996) | 1.08 |
| Row by unique index | 4,212 (3,955–4,366) | 4,778 (4,395–4,784) | 1.13 |
| `OR` of two indexes | 3,655 (3,646–3,675) | 3,467 (3,223–3,493) | 0.95 |
| A patient's last encounters | 3,517 (2,883–3,766) | 3,064 (3,034–3,160) | 0.87 |
| A patient's prescriptions, 4 tables | 2,745 (2,684–2,784) | 2,795 (2,695–3,124) | 1.02 |
| A patient's lab values, outer joins | 2,980 (2,610–3,133) | 2,849 (2,796–3,109) | 0.96 |
| A patient, with subqueries | 3,029 (2,922–3,180) | 2,689 (2,512–2,735) | 0.89 |
| Filtered scan | 14.0 (13.7–14.6) | 25.3 (24.6–26.4) | 1.81 |
| Grouping | 16.9 (16.9–19.5) | 13.5 (13.4–13.9) | 0.80 |
| Join of 2 tables | 13.5 (13.1–14.5) | 3.7 (3.6–3.9) | 0.28 |
| Join of 3 tables | 3.7 (3.4–4.8) | 2.1 (1.9–2.6) | 0.58 |
| One clinic's analysis | 29.7 (29.3–30.6) | 44.6 (39.2–44.9) | 1.50 |
| `NOT EXISTS` | 14.1 (14.0–15.3) | 8.2 (8.1–11.7) | 0.58 |
| Window function | 3.4 (3.2–3.6) | 2.4 (2.2–2.4) | 0.70 |
| `oltp_point_select`, 8 threads | 40,149 (40,073–40,593) | 42,507 (41,948–44,818) | 1.06 |
| `oltp_read_write`, 8 threads | 949 (947–976) | 1,473 (1,462–1,514) | 1.55 |

Outside this set, **`UPDATE ... JOIN`, a large `OFFSET` and grouping by a foreign key take about three times MariaDB's time**
([journal/sql-row-cost.md](sql-row-cost.md)).

| Durable single-row commits a second | Target | meshdb | MariaDB |
|---|---|---|---|
| 1 client | 1,000 | 1,431 (1,257–1,499) | 2,445 (2,366–2,489) |
| 32 clients | 8,000 | 13,074 (11,993–13,596) | 21,574 (21,505–22,294) |

## Scaling

![A return's time by backlog, rows and laptops, and a commit's visibility from 39 to 2,040 nodes](scaling.svg)

Each ratio compares runs on one machine. The first two rows are from `1873252` on 8 cores, and the others from `d2d59c1`. The
30,000,000 rows were on a RAM disk.

| Flags of `meshbench return` | Seconds | Ratio of medians | Target | Laptop's peak MB |
|---|---|---|---|---|
| None | 2.18, 2.16, 2.23, 2.17 | 1 | | 351 |
| `--backlog 10000000` | 24.2, 24.9, 24.0 | 11.1 | 12 | 494 |
| None | 2.07, 2.05, 1.89, 2.05 | 1 | | 404 |
| `--scale 10` (30,000,000 rows) | 2.85, 2.92, 2.96 | 1.4 | 2 | 431 |
| `--cores 2` | 3.90, 3.51, 2.99 | 1 | | 362 |
| `--cores 2 --laptops 15` | 12.79, 13.82, 11.12 | 3.6 | 4 | 469 |

While the 15 laptops returned to a server with 2 cores, its acknowledgement **p99 was 99 to 119 ms, and the longest 167 ms**.

## The fleet

`meshbench fleet` on 240 shared virtual machines: 40 servers with 4 cores each, 80 ms apart, and 600 laptops, three to a 2-core
machine. Each figure is from one run, on `b348e37` or `12bbcd6` with at least 3,000,000 rows unless its row says otherwise;
[journal/fleet-runs.md](fleet-runs.md) has the commands and the details.

| Measure | Result | Target |
|---|---|---|
| Promises broken under power cuts, partitions, restores and wrong clocks | 0 | 0 |
| Times that a commit crosses to each node | 1.000; 1.008 under faults | 1.05 |
| Bytes per node per commit, at 39, 160 and 640 nodes | **246, 282, 314** | flat |
| Time until 99% of nodes show a commit, at worst | 0.59 s | 2 s |
| The same when a relaying server freezes at peak load | 7.1 s | 10 s |
| 12,000 edits a second for 5 minutes: longest lag on a server | 0.82 s | 1 s |
| Acknowledgement p99 in that burst | **53 ms** | 20 ms |
| The same burst on `a425940`, begun with 280,000 rows: longest lag; p99 | 0.91 s; **23 ms** | 1 s; 20 ms |
| 600 laptops return at once, each with 1,400 operations | 51 s, at most 453 MB a node | bounded memory |
| 640 concurrent edits of one cell: converge, list, resolve | 4.7 s, 68 ms, 25 ms | linear; one size was measured |
| An idle laptop's traffic, without TCP/IP headers | 0.07 MB a day | 1 MB |
| An idle laptop's memory after load, on one machine ([method](idle-memory.md)) | **81 MB** | 80 MB |

With 2,040 nodes and 1% of the rows, the laptops' shared processors were the first limit.

Smaller fault runs used later builds ([journal/promise-audit.md](promise-audit.md)), and broke no promise. On 160 nodes,
with a 22 s partition and `gc --older-than 0s` running throughout, visibility was 0.5 s at the median and 22 s at p99. On 16 nodes that
shared 8 machines, a burst of inserts beside contended 100,000-row updates and power cuts overloaded the nodes: **6% of the inserts
timed out, visibility was 61 s at p99, and laptops peaked at 597 MB**.
