# Fifteen laptops return to one server

## Problem

Each laptop and its server should show what the other held within 4 s, while the server acknowledges 300 edits a second within 20 ms at p99 and 100 ms at worst.
In a fleet they took 12 s in the median and 19 s at worst (fleet-return-runs.md). Work guided by one loaded machine had gained nothing there.

## Method

A server of 4 cores had its own virtual machine. Fifteen laptops were pinned to 2 cores each on four others. Each brought 50,000 operations and had missed 1,000,000,
which either 40 servers or its own had written. No other server ran during the return. Builds logged each stage of a merge, and we summed execution traces by what SQL goroutines waited for.

**The machines were noisy.** The same work cost the server from 5.7 to 13 CPU s in runs minutes apart, and its network ran through a user-space tunnel that took half a core. A difference
between single runs below is an indication only. A p99 is that of the first 5 s, unless it says otherwise.

## The roofline

| Resource | Work | Least time |
|---|---|---|
| A laptop's 2 cores | One merge of 1,000,000 operations, and their transfer: about 7 CPU s | 3.5 s; one laptop alone took 4.0 to 4.3 s |
| The server's 4 cores, less 0.7 for the edits and their client | One merge of 750,000 operations: about 6 CPU s. Sending 400 MB: 1.5, and 1 in the tunnel | 2.6 s |
| The server's network | 15 times 26 MB, after which the last laptop still folds for 2 to 3 s | 1.5 s here; 3.3 s at 1 Gbit/s |

So 4 s needs a cheaper merge on these machines. On a gigabit network it also needs laptops that trade the backlog.

## The timeline before

| Seconds | Server | A laptop |
|---|---|---|
| 0 to 0.6 | All uploads arrive. | |
| 0.1 to 1.7 | It encodes the rest of the segment in which the laptops left, 15 times, because they left a few commits apart. Uploads' headers wait behind that. | Nothing arrives until its turn. |
| 1.3 to 2.9 | It merges **one** segment, the first that was decoded. | It merges its first 2 to 9 segments, in 0.6 to 1.7 s. |
| Then | It merges the other uploads on two of its four cores, and confirms them at 6.5 s. | It merges its backlog **with** its siblings' edits, until 9.5 s. |

The earlier rule that a laptop merges its backlog first required it to have one link. In the fleet's benchmark it has two, its `--peer` and a `sync`. That is one reason why the rule gained nothing there.

## Options

| Option | By itself | Kept |
|---|---|---|
| A laptop with several links to one member puts its backlog first, and requests nothing while merging it. A large merge waits for the rest of a fast response. | Worst laptop from 11.0 to 8.4 s; peak memory from 510 to 411 MB. | Yes |
| Split a partial segment at a multiple of 1,024 operations, so that similar requests share most of it. Wait up to 1 s for the uploads of new links. Do not count a merge's idle goroutine as a core. | Measured together: one merge on each side, and the worst backlog shown at 6.1 s instead of 8.4. Encoding fell from 1.9 to 0.4 CPU s. The server's merge now ran beside the downloads and ended no sooner, and the p99 rose from 90 to 158 ms. | Yes |
| Cache stored segments in the form in which they are sent | Reading the log fell from 1.4 to 1.1 CPU s. | Yes |
| One system call for 128 KiB of TLS records | Writing took 0.63 CPU s against 0.67, and downloads ended no sooner in three more pairs of runs. The cost is in the bytes. | No |
| **All bulk reading and sending share one core while clients commit** | p99 from 82 to 16 ms, longest from 142 to 24. The median laptop is 0.5 s later. | Yes |
| Two such cores | Median 4.7 s against 5.3, with about the same worst. p99 of 52 and 72 ms against 22 and 27. | No |
| Only sending on that core | Median 4.2 to 5.9 s. p99 of 23 to 81 ms, and above 100 ms at worst in 3 of 14 runs. | No |
| Queued transfers count as two cores against the merge | p99 of 23 to 67 ms against 37 to 73, in four pairs. | Yes |
| One more Go processor during a large merge | At about 10 CPU s for the server's work, p99 of 21 to 24 ms against 42. Four more were no better than one. Without the transfers' core, four more gave 138 against 158. | One |
| `GOGC=200` | p99 of 86 ms either way, and 300 MB more. | No |
| End a sealed segment where a peer was disconnected | One laptop no longer encodes for 75 ms before its upload, and its merge starts at 0.20 s instead of 0.24. Its whole return did not change measurably. | Yes |
| Send the whole stored segment, and let the receiver skip what it has | Not built. The laptop, which is the bottleneck, would encode the rest for its own log. | |
| Run bulk work on threads of low priority | Not built. Other processes would starve a merge, and a thread cannot raise its priority again. | |

We had expected edits to wait for the write lock or the disk. In the worst second, 300 edits waited 3.0 s in all to be scheduled, 1.3 s in the collector's assists, and 0.3 s
for the lock, while fsyncs took 0.4 s. Their waits for other edits' groups multiplied the first two. Bulk work was limited to three cores, but fifteen readers and writers were not counted.

## Result

Three alternating runs of `5c2c663` and the new build, which also has the other changes of that time. The logs were sealed without regard to departures.

| | Serving laptops that also call `sync`; 40 servers' backlog: before | After | `meshdb sync`; the server's own backlog: before | After |
|---|---|---|---|---|
| Median laptop, s | 8.2, 8.1, 8.4 | 5.0, 5.1, 5.1 | 6.6, 5.1, 6.6 | 4.7, 5.5, 4.9 |
| Worst laptop, s | 10.9, 10.1, 11.1 | **6.6, 6.0, 5.5** | 6.9, 6.0, 7.2 | **5.4, 5.8, 5.7** |
| p99 in the first 5 s, ms | 139, 93, 165 | **46, 25**, 18 | 167, 95, 80 | 15, 19, 19 |
| Longest acknowledgement, ms | 189, 176, 207 | 76, 46, 32 | 221, 151, 115 | 30, 26, 33 |
| A laptop's peak memory, MB | 508 | 360 | 444 | 357 |
| Server's CPU s until it shows all | 15.3, 16.8, 16.7 | 11.7, 11.4, 10.9 | 16.5, 10.8, 16.1 | 11.0, 12.1, 11.5 |

The serving nodes' digests were equal after each run. In one run of 57 s, the length of the fleet's, with laptops that only serve, the p99 fell from 43 to 8 ms and the longest wait from 124 to 31.
The server's CPU time fell only from 45 to 43 s: most of it is the edits, and passing them to 15 laptops.

One run of `meshbench fleet return` with one clinic gave 5.2 s in the median and 5.9 s at worst, a p99 of 35 ms over those 5 s, and 17.7 CPU s for a million operations. All 16 digests
were equal, and the server's 3,594,712 rows and 84,184 conflicts were the oracle's.
