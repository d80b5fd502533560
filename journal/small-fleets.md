# Small fleets, slow links and dead relays

## Problem

The swarm of fleet-return.md had been tuned on 40 servers at 10 Mbit/s with unlimited downlinks. We simulated 4 to 12 servers with both directions
limited, and then ran them as real processes. `8x3` means 8 clinics of which 3 return, with 3 laptops of 50,000 operations each; `6x6` has 2 such
laptops in each clinic, `4x1` has 5 of 30,000, and `12x3` has 3 of 15,000. Simulated figures are from one seed.

## Keeping a slow link busy

At 2 Mbit/s a block of 16 KB takes 65 ms on each of two lines, which alone exceeds the delay target. Every link thus stayed at one block in flight,
and was idle while the next request travelled. The table has the simulated time over the bound, without live edits, and the uplinks' p99 queue.

| Option, by itself | 4x1 | 8x3 | 6x6 | 12x3 | Queue in 8x3, ms |
|---|---|---|---|---|---|
| None | 1.40 | 1.37 | 1.40 | 1.44 | 447 |
| At least 2 requests on a link | 1.10 | 1.20 | 1.21 | 1.33 | 463 |
| At least 3 | 1.08 | 1.15 | 1.19 | 1.29 | 711 |
| At least 192 KiB for a node, divided among its links | 1.09 | 1.13 | 1.21 | 1.25 | 514 |
| A delay target 100 ms higher | 1.12 | 1.17 | 1.26 | 1.34 | 479 |
| Blocks of 8 KB | 1.13 | 1.22 | 1.25 | 1.35 | 254 |
| Blocks of 4 KB, or a 64th of the segment | 1.10 | 1.20 | 1.23 | 1.26 | 275 |
| **8 KB, 2 requests and 50 ms** | 1.08 | 1.11 | 1.15 | 1.23 | 316 |

None of these gained more than 0.1 at 10 Mbit/s. There a short transfer is limited by its start and by its last merge:

| Option, on top of that | 6x6 at 10 Mbit/s | Decision |
|---|---|---|
| Take blocks in rank order unless only one neighbour has them | 1.36 to 1.31 | Kept. It is less code than three degrees of rarity. |
| Choose among 2 segments instead of 8 | 1.39 to 1.32 | One source among 12 went from 1.12 to 1.33. |
| Merge early at a half instead of two thirds, down to 512 KiB | 1.34 to 1.27 | 14% more CPU time, and no gain on 8x3 or 40 servers. |
| Merge without pauses | 1.39 to 1.31 | A third of the pause already cost 40 servers 24% more CPU time. |

With everything in this entry, 3 clinics of 40 simulate as before: 1.19 at 10 Mbit/s and 1.21 at 2, and one clinic 1.23. All 40, each as one
laptop of 750,000 operations, went from 1.45 to 1.17, and the worst server's duplicates from 6.4% to 0.8%. That simulation takes over ten minutes, and over 10 GB with `GOGC=300`.

Real processes gained less than the simulation, whose queues pass only whole messages. These ran on 8 cores, with four servers taking 300 edits a second:

| Time over the bound | Before | After |
|---|---|---|
| 8x3 at 2 Mbit/s | 1.21, 1.23, 1.28 | 1.14, 1.14, 1.22 |
| 6x6 at 2 Mbit/s | 1.29, 1.43, 1.34 | 1.20, 1.19, 1.21 |
| 12x3; 4x1 at 2 Mbit/s | 1.33; 1.27 | 1.24; 1.14 |
| 8x3 at 10 Mbit/s, where 17 nodes need more than 8 cores | 1.56, 1.61, 1.70 | 1.48, 1.58, 1.54 |
| The same on an overloaded machine of 32 cores | 1.68, 1.32, 1.36 | 1.56, 1.42, 1.70 |

One 6x6 run that shared its cores with other fleets took 1.48.

## A source that dies

A stalled segment was dropped and read from a log, whole. In a small fleet most of a transfer is in incomplete segments, so that wasted up to 46%.

| Option | Outcome |
|---|---|
| Resume the log's item at an offset | Blocks arrive in random order, so there is seldom a prefix. Not built. |
| Keep fewer segments incomplete | It slows a single source; see above. |
| **Ask a holder of the commits to encode the segment again** | The digest says whether the bytes are equal, and the log remains the fallback. |

That left one simulated run waiting 15 s. The laptops had nothing more to send, so their links had become idle and they did not notice the death. A server
now sends its laptops heartbeats while it holds relayed segments.

| Real processes, the home server frozen at the peak | Before | After |
|---|---|---|
| 4x1 at 2 Mbit/s without live edits: seconds, against a bound of 15 | 43.7, 38.8, 37.9 | 20.0, 21.4, 20.1 |
| Its worst server's duplicates | 46%, 43%, 31% | 0 |
| The other servers' longest stall, s | 2.8, 2.9, 2.7 | 2.3, 2.3, 2.2 |
| 8x3 at 3 Mbit/s: the other servers' seconds, against 29 | 45.7, 38.8, 44.8 | 35.6, 35.2, 33.2 |
| Its worst server's duplicates | 11%, 9.4%, 8.9% | 0.1% at most, and 1.0% in a later run |

The dead server's laptops still took 44 to 50 s, because by default each fetches everything over the clinic's link.

## Fresh commits

Small responses already passed bulk data. But a server that has merged a backlog and takes edits puts their descendants and other nodes' commits in one segment,
which waited as a whole. Its neighbours also spaced their requests by up to 8 s.

Two requests would depend on each other, and a sender that orders its response for one receiver cannot share it. So the receiver splits the segment. It also
requests at once when an epoch has nothing waiting, or before the response grows too large to pass. In `BenchmarkFreshCommit` the longest of eight delays fell
from 31.6 s to 0.53 s. The median rose from 0.21 to 0.46 s, because most of the earlier samples were taken after the transfer. The parts were not measured apart. A
fresh commit still waits for a merge that is running.

## A slow clinic

Servers deferred the merge of fast clinics' edits while a slow clinic's were on their way: 15.6 s in the simulation, and 11.0 s now. The first rule merged whenever one
node's edits were complete. Laptops complete throughout a transfer, so it raised the merges of 40 servers from 24.8 to 28.3 CPU s. It now also needs a second without a new segment (24.1).

On real processes with links of 1, 10, 50, 10, 20, 50, 10 and 20 Mbit/s, the fast clinics' edits reached all other fast servers in 9.2 s. The slow clinic's took 34 s, where its uplink allows
29, and it had everything after 62.6 s against 58.5. Each neighbour still fetches a slow clinic's live commits from it, which in the simulation delays its edits from 33 to 48 s.
Postponing those commits would only move that cost past the end of the measurement.

## A clinic without its server

Each laptop with a lower name took over the link. A server that simply kept its oldest connection could form a cycle with another server. Laptops are therefore
ordered by the time of their first fallback, read from the server's clock, and each checks that order itself. `BenchmarkClinicWithoutServer` counts the crossings of the server's backlog:

| Arrival by descending name | Before | After |
|---|---|---|
| Together | | 1.01 |
| One a second | 1.01 | 1.01 |
| One every 3 s | 3.31 | 1.01 |

## Not solved

- A backlog that a server merged before its links came up is not relayed. Each neighbour reads it from that server's log.
- Seven first copies through one uplink of 10 Mbit/s shared it badly: a late one took most of it, and two timed out. Probably a link that opens on a full queue takes that queue for its base delay.
