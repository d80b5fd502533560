# Where the main job's time goes at `a0cd4354`

`meshbench target --cases '^clinic$' --timeline` at full size, on an idle virtual machine with 32 cores and its disk, with warm files. `1020813e` and `a0cd4354` ran in turn, three times each, on one
fixture that `1020813e` made, and under the later build's `meshbench`. The oracle confirmed all 31,403,599 rows and 15,006 conflicts each time. The edits continued for 5 s after the earlier build's
sync, and for 60 s after the later one's. [main-job-at-format-5.md](main-job-at-format-5.md) counts the limits.

| Each run | `1020813e` | `a0cd4354` | Goal | Limit |
|---|---|---|---|---|
| **The wait,** s | 9.29, 9.76, 9.64 | **3.75, 3.83, 4.19** | 3.3 | 2.2 |
| The whole sync, s | 55.0, 57.4, 55.0 | 22.2, 21.7, 23.6 | 18 | 10.9 |
| The server's CPU s: in the wait | 27.9, 29.3, 28.6 | 12.4, 12.7, 14.1 | | 6.6 |
| In the sync | 111, 118, 113 | 54, 51, 66 | 45 | |
| Acknowledgements in the wait, ms: p99 | 50, 51, 38 | 61, 57, 70 | 20 | |
| In the sync: p99; longest | 30, 39, 29; 133, 327, 117 | 42, 57, 45; 85, 155, 107 | 20; 100 | |
| With the minute after it: p99; longest | Not measured | **375, 125, 50; 1,513, 806, 107** | 20; 100 | |
| MB down for each laptop; the largest laptop's memory | 36.6; 282 to 283 | 36.8; 281 to 285 | 28; 256 | |
| Peak MB: the server; the linked server | 3,759 to 3,777; 826 to 866 | 3,254 to 3,498; **4,534 to 4,869** | | |
| The linked server's CPU s in the sync | 19 | **28 to 30** | | |

| Phase of `a0cd4354`, s | 50% | 90% | Last |
|---|---|---|---|
| First download installed | 2.05 to 2.15 | 2.18 to 2.29 | 2.31 to 2.36 |
| The server shows the upload | 3.77 to 4.20 | 3.79 to 4.29 | 3.80 to 4.30 |
| `meshdb sync` returns | 19.7 to 22.1 | 20.8 to 22.9 | 21.7 to 23.6 |

| Until 90%, in % of the time | Computing | On disk | Sending | Waiting |
|---|---|---|---|---|
| Laptops, in the wait | 42 to 48 | 0 | 7 | 44 to 50, for the upload's confirmation |
| Server, in the wait | 100 | 0 | 0 | 0 |
| Laptops, in the sync | 79 to 83 | 0 | 2 | 15 to 19, half of it for the confirmation |
| Server, in the sync | 94 to 99 | 0 to 3 | 0 to 1 | 0 to 3 |

**The last were last** by at most 0.04 s in the wait and 0.9 s in the sync, and each time another laptop. The wait is still the server's computing, on 3.3 of its 4 cores, and its profile is flat
([server-wait.md](server-wait.md)). The sync is now mostly the laptops' installs, of up to 13.6 CPU s each on 20 shared cores.

One run each with `--wait-only`, which checks only the count of conflicts, timed from the server's start:

| Cold | Wait, s | Of which the start | MB read | Goal, s |
|---|---|---|---|---|
| 30 laptops | 5.04 | 0.56 | 861 | 4.4 |
| One laptop | 2.18 | 0.53 | 506 | 1 |

## What stands in the way

- **The acknowledgements are worse than before.** The same bytes are written in less time, and an earlier trace found most of the waiting in the log's `fdatasync`; these runs were not traced.
- **Two runs stalled for 0.8 and 1.5 s in the minute after the sync.** The cause is unknown. The first suspect is the refresh and saving of the [lookup caches](lookup-caches.md), which falls in that minute and
  ends with the `fsync` of a large file. The third run wrote twice as much and did not stall.
- The linked server's memory now includes a block cache that a merge no longer limits, and the filter. That explains about 2.1 GB of the 3.8 more. The rest, and its CPU time, were not profiled.
