# The fleet on separate machines

## Problem

Until these runs, every figure for 640 nodes came from a simulation, and every fault from one machine, where a killed
process keeps its page cache. [promise-audit.md](promise-audit.md) says what the checker can and cannot see.

## Hardware and method

- 240 virtual machines on shared AMD EPYC hosts: 40 with 4 cores and 16 GiB for one server each, and 200 with 2 cores and
  8 GiB for three laptops each. The recorder runs on the same cores. One more machine collects and checks the histories.
- The machines are noisy. During the burst, a server lost 0 to 29% of its CPU time to other tenants, and a bare 200-byte
  `fdatasync` beside it took 0.5 to 1.5 ms at the median and 2 to 10 ms at p99. Traffic goes through a user-space tunnel with
  an MTU of 60,000, so 1% loss costs less throughput than it would at 1,500. Clocks agree within tens of milliseconds.
- Every two servers are 80 ms apart. Laptops are 2 ms from the servers, except in the fault runs.
- Every node holds the 3,000,000 clinic rows, from `meshbench fleet prepare --servers 40 --laptops 600 --scale 1` and
  `meshdb join`. The bursts added rows, so the later steps ran on 7,200,000 to 7,900,000.
- Builds use cgo. The steady runs, the first two bursts and the frozen server ran on `b348e37`. All nodes were then restarted
  on `12bbcd6` with their data, for everything else unless a table names a build. **Each figure is from one run.**
- `experiments/fleet/` has the scripts.

## Traffic and visibility

`meshbench fleet load --phase steady --duration 20s --cohorts 20`, with `--rate` 17, 4.2 and 1.05, so that the fleet makes
about 135 commits a second at each size. The smaller fleets are subsets of the large one.

| Nodes | Servers | Crossings per commit | Bytes per node per commit | Visibility p50, p99 | Until 99% of nodes: p50, worst commit |
|---|---|---|---|---|---|
| 39 | 3 | 1.000 | 246 | 208, 319 ms | 275, 357 ms |
| 160 | 10 | 1.000 | 282 | 249, 433 ms | 415, 477 ms |
| 640 | 40 | 1.000 | 314 | 369, 539 ms | 533, 588 ms |

The bytes are not flat: 16 times the nodes cost 28% more. The simulation had predicted 18%, and its visibility at 640 nodes
(362 and 537 ms) almost exactly.

## The burst

`--phase burst`: 300 inserts a second on each server, 12,000 in all, with all laptops connected.

| Build | Length | Failed | Lag on servers p99, max | Until 99% of nodes, worst | Acknowledgement p50, p99 | Each server's own p99: best, median, worst |
|---|---|---|---|---|---|---|
| `b348e37` | 20 s | 0 of 240,025 | 581, 721 ms | 821 ms | 6.0, 53 ms | 21, 51, 93 ms |
| `b348e37` | 300 s | 0 of 3,600,023 | 577, 823 ms | 941 ms | 3.8, 53 ms | 20, 51, 102 ms |
| `12bbcd6` | 60 s | 0 of 720,023 | 548, 738 ms | 842 ms | 5.3, 41 ms | 7, 21, 93 ms |
| `a425940`, begun with 280,000 rows | 300 s | 0 of 3,600,030 | 503, 906 ms | 897 ms | 3.3, 23 ms | 7, 15, 109 ms |

The busiest server used 1.5 cores and the busiest laptop 0.35. A commit cost 13 to 14 bytes per node, which flatters the
format: these rows are small and regular.

**The acknowledgement misses its 20 ms.** The first guess was the disk, but in an execution trace `fdatasync` never took more
than 12 ms, while SQL goroutines waited up to 105 ms for a core. The cores were all in `ReadSegments`. Every 1.4 s the
sealer combined the last 16,384 commits, including the newest, and the next request of each neighbour then decoded that
whole segment for a few hundred of them. The sealer now leaves half a segment alone. By itself that took the median server's
p99 from 51 to 21 ms, and 18 of the 40 servers are under 20 ms, where none was. The last row, a later build on
the small data set, has 27 servers under 20 ms and still misses when all are pooled.

The pooled p99 is now set by a few servers whose median is also high (11 to 25 ms in the third row). We suspect their hosts, but did not
trace them. What remains in the product is that a local commit can wait for two other fsyncs, of the group before it and of a
merge, because both hold the write lock through theirs.

## A relaying server dies at peak

Ten seconds into a 30 s burst, server3 was frozen for 22 s with its connections open, which is the hardest death to notice.
Every commit reached 99% of the nodes within **7.1 s** (p50 648 ms), at 1.006 crossings per commit. The tail is that server's
15 laptops.

## Returning, reverting and one hot cell

| Case | Result | Answer |
|---|---|---|
| All 640 nodes are stopped, edit one cell each, and start at once | Converged 4.7 s after the start. Listing took 68 ms and resolving 25 ms. | One conflict with 640 versions, gone everywhere after `keep`. |
| All 600 laptops return at once. The servers have updated 1,300,000 rows, and each laptop 1,400, which every other laptop needs too | Servers were done in 6.8 to 9.2 s. Laptops, on two thirds of a core each, took 16 to 51 s (median 32) and 27.5 MB. Peak memory was 451 MB on a server and 453 MB on a laptop. No duplicate commit. | The edited columns' sum grew by exactly 840,000, and no conflict opened. |
| A 100,000-row update is reverted after 5,000 of its rows were edited, half on a stopped laptop | The revert took 387 ms. | Exactly 5,000 new conflicts on all 640 nodes. One node of each machine was read, and showed all 5,000 edits and no reverted value. |
| A laptop edits 50,000 rows offline. The fleet updates 1,300,000 and deletes 20,000, and all servers run `gc --older-than 0s` | State sync, 9.1 s from the start of its process on 2 cores, for 20.5 MB. Its edits were on every server after 1.5 s. | 48,000 edits shown, 2,000 new conflicts for those of deleted rows, and no row back. |

The hot cell was measured at one size, so it shows that the cost is small, not that it is linear. Each laptop's backlog is
1,400 operations, not the main job's 50,000. That `gc` pruned 4,900,000 commits, and took 26 to 31 s on the three servers that
we read.

## Faults

`--phase mixed`, with 80 ms and 1% loss between servers, and 40 ms, 1% loss and 10 Mbit/s for laptop machines. The schedule is
in `experiments/fleet/README.md`: power cuts of single machines and of all, a partition, a one-way partition, a pause,
clocks 2.3 years off, one disk restored from a backup and one replaced.

| Fleet | Build | Commits | Reverts, branch merges, resolutions, `gc`, migrations | Assertions of promises 1 to 5 | Violations |
|---|---|---|---|---|---|
| 16 nodes, 35,000 rows, 110 s | `5869319`, before its rebase | 11,800 | 288, 100, 365, 107, 14 | 255,376; 203; 361,540; 8,602; 4,127 | 0 |
| 640 nodes, 7,900,000 rows, 150 s | `12bbcd6` | 20,300 | 434, 233, 610, 162, 13 | 6,398,611; 3,708; 2,020,725; 21,630; 14,779 | 0 |

The large run followed the same schedule, except that all laptops lost power together, and then all servers. Its check covers
the steady phases and the bursts too, so 4,900,000 acknowledged inserts were found in the final state. All 640 nodes ended
with equal rows and conflicts in SQL, passed `verify`, and logged no error. Crossings were 1.008 and 1.007 per commit.

**What went badly in the large run was speed.** Half of the commits took over 4.8 s to show on another node, p99 was 67 s,
and the last laptops converged 29 s after the load had ended; servers alone had a median of 0.5 s. Of 162 calls of `gc`, 156
had no answer within the recorder's 15 s, and so had 316 of 1,900 digests. The laptops that lagged did so by whole clinics.
Our reading, from the code and not from a profile: the workload collects with an age of zero, so a server prunes commits that
its connected laptops are about to request. All 15 then need a state sync, and each of those scans the server's whole
database, however little has changed. Under a real retention period only a laptop that has been away for longer pays that.
Keeping what a connected peer lacks would avoid it, but a frozen peer counts as connected for up to 75 s and would hold up
`gc`, so we left it.

## An idle laptop

`--phase idle --duration 120s`, begun 30 s after the large fault run. No laptop of the 600 used more than **0.07 MB a day** on the
socket, which excludes TCP/IP headers.

Memory **misses its 80 MB after heavy work**:

| Build | State | Resident |
|---|---|---|
| `12bbcd6` | The 600 laptops after the fault run and `verify`, at 7,900,000 rows | 233 to 355 MB, median 280 |
| `a425940` | 600 laptops, 30 s after the five-minute burst, at 3,900,000 rows | 99 to 113 MB, median 105 |
| `a425940` | One laptop on loopback, 3,000,000 rows, 40 s after merging 1,000,000 updates and `verify` | 122 MB, of which 40 are the executable and 7 the live Go heap |
| `a425940` | The same laptop, restarted and connected for 25 s | 50 MB |

`12bbcd6` predates `e3bc91b`, which makes glibc return the freed block cache. We did not break down what remains. Pebble's two
memtables would explain 32 MB of it.

## 2,040 nodes

The same machines with ten laptops each, `--scale 0.01`, on `12bbcd6`. All joined in 28 s. These histories were not checked
against the promises.

| Load | Crossings | Bytes per node per commit | Visibility p50, p99 | Lag on servers, p99 |
|---|---|---|---|---|
| Steady, 140 commits a second | 1.000 | 305 | 388, 563 ms | 486 ms |
| Burst, 12,000 a second for 20 s | 1.000 | 13 | 756 ms, 7.7 s, and 6% not seen within the phase | 600 ms |

**What gives way first is the laptops' processor**, which is the test's limit and not the protocol's. A laptop took up to
0.35 cores to follow the burst, and here had 0.2, shared with the recorder: on the machine that we read, the ten nodes alone used 1.5 of its
2 cores. Servers with 50 laptops each used at most 1.6 of 4 cores, against 1.5 with 15, and their lag did not change. No edit
failed, and the fleet converged 6.1 s after the phase. Bytes per node did not grow from 640 nodes, so the growth in the
first table comes with the number of servers.

## What went wrong in the procedure

- Four minutes went on uploading 639 invitations, because curl waited a second for each `100 Continue` that an HTTP/1.0 server never sends.
- Laptops and servers first joined at the same time. One server then made 16 first copies at once, in about 70 s, while the
  servers that others were waiting for queued behind them. With the laptops held back, 39 servers joined in two minutes, and
  then all 600 laptops in under two more.
- `fleet check` merges phases of one name, so its figures for a directory that holds several runs are meaningless. Check each
  run's directory for figures, and their parent for the promises.

## Repeated after the last fixes

The 16-node fault run again on `9dbfc86`, with the same schedule: 14,176 commits in 112 s, and no violation in 267,646; 188;
381,860; 8,246 and 4,232 assertions of promises 1 to 5. Crossings were 1.020 per commit.
