# The server's side of the wait

## Problem

Thirty returning laptops waited 8.3 to 10.2 s, against a limit of 2.2, and their server computed throughout ([main-job-at-format-5.md](main-job-at-format-5.md)).
A prototype showed that no redesign is needed. The second part says what was built from it, and [lookup-caches.md](lookup-caches.md) has the largest piece.

## The prototype

The oracle confirmed it in one untimed run; the other runs compared only the count of conflicts.

| | `1020813e` | Prototype |
|---|---|---|
| Thirty laptops: s; CPU s; edits' p99 ms | 8.6-9.3; 23-27; 28-67 | 3.4-3.6; 11-12; 11-18 |
| Cold: s; MB read; p99 ms | 11.4; 4,235; 40 | 4.4-4.6; 637; 21-22 |
| One laptop, cold: s; MB read | 2.8-2.9; 1,460 | 0.7-1.1; 75-100 |

### Method

`meshbench target` at full size, on a loaded machine, with 12 cores for the laptops. All nodes were on a RAM disk, **so warm runs have no real fsync**. Cold runs had the server on a shared disk, and evicted only its page cache. Ranges cover two to five runs, and other figures one. Equal work varied by 20%, so small gains come from profiles. The code is in `experiments/server-wait`.

### Timeline

| Phase: seconds (busy cores of 4) | `1020813e` | Prototype |
|---|---|---|
| Link-up | 0.17 | 0.15 |
| Upload, decode and sort, beside the first downloads | 1.40 (3.4) | 1.40 (3.3) |
| Fold | 4.70 (2.7) | 1.20 (3.4) |
| Sort and check index changes | 1.74 (3.0) | 0.32 (3.3) |
| Stage and replay | 0.26 (2.9) | 0.26 (2.9) |
| Install, under the write lock | 0.02 | 0.02 |
| Confirm and poll | 0.30 | 0.22 |

The phases are consecutive, but each is parallel. The reserved core idles, since edits use 0.3 of it; the further idle time in the fold is unexplained. Decoding already overlaps the upload.

### CPU and roofline

The uploads hold 1,215,893 net operations on 843,637 rows. **79% of those keys are absent**; the others rarely share a block.

| CPU s | `1020813e` (µs per operation) | Prototype | Alone, from memory |
|---|---|---|---|
| Decode, verify | 1.9 (1.6) | 1.9 | 1.1 |
| Sort operations | 0.9 (0.7) | 1.1 | 0.6 |
| Row lookups | 4.9 (4.1) | 0.4 | 0.3 |
| Apply, derive, sort indexes | 3.1 (2.6) | 2.4 | 2.7 with checks; bare apply 0.5 |
| Constraint checks | 3.4 (2.8) | 0.6 | |
| Scope marks | 1.4 (1.2) | 0 | 0 |
| Write tables | 0.7 (0.6) | 0.8 | 1.0 |
| First downloads, links | 3.9 (3.2) | 2.4 | 0.9 *est.* |
| Edits; the rest | 2.3; 2.4 | 1.0; 0.7 | |
| Total | 24.9 | 11.3 | 6.6 |

6.6 CPU s on 3.7 cores, plus 0.3 s of link-up and confirmation, give **2.1 s** (*est.*). That floor uses the same algorithms.

### Each change by itself, warm

| Change | Wait, s | CPU s |
|---|---|---|
| **The scope index's rows are resident**: 589,366 records, 110 MB | 4.8-5.0 | 14-15 |
| **One Bloom filter** of row keys and first index components, 96 MiB | 6.9-7.0 | 21 |
| **No `ShrinkCache`** | 5.8-6.2 | 18-20 |
| **No whole-table loads** during the merge | 7.1 | 20 |
| **No scope marks** when they will overflow | 7.8 | 1.4 less |
| No lookup for UUID inserts: **unsafe**, and no better than the filter | 7.2 | 21 |
| Merge on arrival, in jobs of 300,000 operations | **13.9** | 41 |
| Deferred index tables; bound measured by omitting them | Noise | 0.3 less |
| No reserved core | 6.8; no clear gain on the prototype | 20 |
| 2 GiB heap headroom | 9.0 | 25 |

`ShrinkCache` limits a started server's cache to 112 MiB, so filter blocks are read repeatedly. A server with a full cache gains less.

The third to fifth changes together give 5.8 s. Adding the filter gives 5.1, which a server without the scope's index can expect. Adding resident rows instead gives 4.5; both, 3.1-3.6. Also omitting all row and index tables gives 3.0, so an overlay gains about 0.4 s at most.

### Cold

The disk does 10,000 random reads a second at depth 1, 63,000 at depth 32, and 2 GB/s in large reads.

| Seconds (MB read) | One laptop | Thirty |
|---|---|---|
| No read-ahead | 3.6 (422) | 19.0 (1,809) |
| That, with 32 concurrent readers | 3.2 (421) | 15.7 (1,773) |
| The small fixes | 2.5 (1,447) | 8.2 (4,200) |
| Those, with 32 readers and no read-ahead | 2.4 (416) | 12.0 (1,739) |

**Deep prefetch fails here:** an uncached block costs about 45 CPU µs. A disk with less bandwidth could favour it.

### Rows by clinic

The fixture's rows and keys in a standalone Pebble. Clustering needs an index from key to clinic.

| | By key | By clinic, through that index | Clinic known |
|---|---|---|---|
| One laptop's keys, cold, s | 0.86 | 1.0 | 0.36 |
| Thirty laptops' keys, cold, s | 5.4 | 3.4 | 0.85 |
| Whole scope, cold, s | 7.8 | | 0.23 |
| 103,000 point reads, CPU s | 1.9 | 3.7 | |
| Those keys sorted, like other servers' traffic | 1.0 | 2.6 | |
| Rows of 2,000 patients, like a join | 1.5 | | 1.1 |
| Table scan | 1.3 | 1.3, unordered | |
| GB | 3.6 | 4.3 | |

Resident rows gain more, without doubling point reads or moving rows at a transfer.

### The edits' latency

| Cause, from execution traces | Stall, ms | Fix |
|---|---|---|
| Downloads are not counted as bulk work, so statements wait for a processor | 20-60 | Count them; `GOMAXPROCS` of 8 |
| A commit with the write lock waits for the resident rows' mutex, under which, by the code, a table load evicts cached blocks | 70 | No loads during a merge |
| The uploads' `scope-author/` settings reload all accounts and the roster of 3,100 members | 50-190 | Separate generation |
| The ingestion of 117 tables | 15-35 | Remains |

With resident rows and the filter, p99 was 41-56 ms. Counting downloads made it 23-32, more processors 15-20, and keeping the roster 10-18. `SCHED_IDLE` for bulk work gave 13-41 and cost 0.6 s.

**Stalls of seconds came from a saturated disk.** The cold server's longest edit took 90 ms. While other processes saturated the disk, a warm server stalled for up to 48 s, 99% of it behind the log's `fdatasync`. In a microbenchmark, I/O priorities cut that call's p99 beside bulk readers from 46 ms to 5.5, and gained nothing beside writers.

## What was built

The machine ran other work at a load of 60 to 400, so these are CPU seconds from profiles of `meshbench target --wait-only`, in single runs unless a range is given.

| Change | Its own gain |
|---|---|
| A server keeps its block cache during a merge; a merge in steps requests no whole table; the settings of scope authors reload nothing | Together, at 3,000,000 rows: the server's CPU time in the wait fell from 34.8 to 25.4 s. The table above has each alone. |
| [The lookup caches](lookup-caches.md) | The same fixture: from 25.4 to 19.0 s, and reads of Pebble from 5.2 to 1.0 s |
| Only lookups that reach Pebble count towards loading a table | Removes loads that took 1.1 s of one wait |
| Twice as many processors as cores | At full size, the edits' p99 in the wait was 110 ms without, and 52 and 167 ms with it. That is noise; it is kept for the prototype's 23-32 against 15-20. |
| The children of removed rows are read while the fold runs | Not measured alone. Before it, the checks of a cold server took 3.5 s for 535 MB, against 0.5 s warm. |

- **No reserved core** gained nothing again: the server got 2.8 cores with it and 3.0 without that change, on a machine too busy to give it 4.
- In a trace of the edits on the shared disk, 2.3 s of 6 were the log's `fdatasync`, and commits waited 7.7 s in all for another's round. They waited 0.2 s for the write lock. The ingestion held that
  for 19 to 34 ms, once, so it was left alone.
- The rest of the profile is flat. Of 17 s on the loaded machine: applying and deriving 3.0, the edits 2.8, decoding 2.6, first downloads 1.5, sorting 1.6, tables 1.2, checks 1.1, links 1.1.
- **A killed server** fetched the uploads from its linked server, and merged them in two jobs. The second ran beside the first laptops' second downloads, and ended 19.5 s after the start; the first had ended after 6.9.
  Relayed segments are not offered to a large merge that has started.
- **One cold laptop** waited 3.25 s: 0.8 for the server's start, 1.1 until the upload was merged, and the rest for its download.

The benchmark now times a cold server from its start, restarts each server once before a return, and polls for the end of the wait every 20 ms instead of 200, on four connections instead of one.
