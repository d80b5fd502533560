# A fleet's return on separate machines

## The benchmark

The same code had to run in one process and on hundreds of machines. A coordinator that sends commands would have been a second distributed system. Instead each
member runs two fixed steps, and waits for the others through rows of the database. Each generates its own stream from the seed, since 600 streams are too large to copy.
Laptops write under clock offsets of one hour each, which fixes the winner of every conflict, so the existing oracle can check streams that overlap by chance.

The oracle first checked small fleets only. At full size it had not finished after 90 s, so the runs of the next two sections rest on equal digests and on the count of acknowledged edits.

## Three clinics, 85 machines

The links allow 46 s. One run each, with 40 servers at 10 Mbit/s and 80 ms.

| Build | All nodes, s | A laptop: median; worst | Other servers, per million operations | Home servers' p99, ms |
|---|---|---|---|---|
| `b727b5d` | 224.8 | 10.3; 14.7 | 68 CPU s, 4.5 GB | 33–39 |
| The swarm, filters and later compactions | 58.2 | 13.1; 18.0 | 23 CPU s, 0.83 GB | 30–88 |
| `2b52acb`: also shared encodings, the backlog first, and fewer merges | 57.3 | 12.1; 19.4 | 19 CPU s, 0.76 GB | 38–77 |
| The same, with a home server frozen after the laptops' syncs | 55.7 | 9.5; 14.1 | 19 CPU s, 0.74 GB | 48–80 |

**The work on the home server gained nothing here.** It had cut that server's CPU time from 44 to 16 s on one machine, but the median home server used 40 CPU seconds a
million operations before it and 41 after. Part of what it removed had been added between the two runs. A laptop's wait and the home servers' latency are no better than in
format 1, and the latency is worse. The first swarm run's home server spent 10 of 59 CPU seconds encoding for its laptops.

## All 40 clinics, 640 nodes

`7236706`, with 40 servers of 4 cores, and 600 laptops of 2 cores, four to a machine. Four servers took 300 edits a second. The 30,000,000 operations were about 795 MB, extrapolated from
330 laptops, so the links allow about 620 s. They opened 3,860,345 conflicts.

**The run did not complete, because of its set-up.** A node grew to 5 to 6 GB, and four laptops shared about 24 GB, so most machines ran out of disk near the end.

| | Reported | All shown, s: median; worst | Per million operations | Peak MB |
|---|---|---|---|---|
| Servers | 25 of 40 | 695; 746 | 62 CPU s, 1.5 GB | 931 |
| Laptops | 330 of 600 | 704; 782 | 39 CPU s, 1.3 GB | 635 |

Those 355 digests were equal, and held all 941,442 acknowledged edits. Every server showed the final conflict count at 777 s, 1.25 times the bound. The nodes that reported are the faster
ones. Servers received at most 0.6% duplicates. A laptop and its server took 9 to 27 s, and the acknowledgement p99 was 46 to 56 ms.

It showed three things that smaller runs had not:

- A merge's cost follows the database. At ten times the size on disk, a pass reads ten times the blocks, and six servers fell up to a minute behind their links.
- A laptop with a full disk took its server for failed and dialled others, without backoff, and each encoded the backlog for it. It now stays with its server.
- The harness's ports overlapped the ephemeral range of these machines, which ended one of about 1,200 starts.

## Checking a full-size fleet

The oracle held every stream in one process. Clinics share no patient, so each server now builds the expectation of its own clinic. SQL cannot select a clinic's rows, since orphans
have no path to their patient. So every server reads all rows and conflicts, compares those whose keys it generated, and counts the rest. The report requires the compared counts to add up to the
total, which leaves no room for a row that nobody expects.

On 4 cores it took 97 s and 1.9 GB for a database of 15,000,000 rows and 4,070,000 conflicts, made by an import and two bulk updates. It reported those updates as wrong; the timed run went on past them.

| Run, with 3,000,000 base rows at 10 Mbit/s | All nodes, s | Bound | Rows; conflicts, all as expected | Check, s |
|---|---|---|---|---|
| `a643ca4`: 8 servers of 4 cores, and 3 clinics' 45 laptops, three on 4 cores | 53.2 | 47.7 | 4,118,780; 337,184 | 58 |
| 8 clinics, each with one laptop of 250,000 operations on its server's machine | 47.0 | 36.8 | 4,029,304; 113,567 | 27 |

A member now gives up on others once most have reached a stage and none has followed for two minutes, and it does not wait for them at later stages. With one laptop and one server of
twelve members killed, the other ten reported. One run was lost by limiting the links before the servers had joined.

## Three clinics of 40, at both rates

`6b81b4f`, one run each from copies of one backlog. The four editing servers had 4 cores and the others 2; three laptops shared 6.

| Mbit/s | All nodes, s | Bound | A laptop: median; worst | Home servers' p99, ms | Worst duplicates | Other servers, per million operations |
|---|---|---|---|---|---|---|
| 10 | 55.2 | 46.3 | 7.2; 8.9 | 7–36 | 1.2% | 23 CPU s, 0.83 GB |
| 2 | 282.6 | 228.4 | 6.0; 7.2 | 5–19 | 1.9% | 52 CPU s, 1.8 GB |

All 85 digests were equal in both. The second was checked against the oracle, in 41 s: 4,161,766 rows and 297,873 conflicts, with no difference.

## 640 nodes, completed

`a2686c0`, whose sync and storage code is that of `f1ea9d5`. Two laptops shared each machine of 3 cores. Three on 4 cores would have been cheaper, but a deeper L0 could have filled their
disk again: servers reached 7.2 GB. All 640 digests were equal, and the oracle matched 14,369,971 rows and 3,860,345 conflicts in 150 s.

| | All shown, s: median; worst | Per million operations | Peak MB: median; worst |
|---|---|---|---|
| Servers | 730; 739 | 41 CPU s, 1.16 GB | 1,951; 3,256 |
| Laptops | 751; 825 | 32 CPU s, 0.93 GB | 509; 671 |

The links allow 611 s, so the servers took 1.21 times that and the last laptop 1.35. The cost fell by a third on servers, and the time did not.

- **The laptops are probably limited by their cores.** Each used about 950 CPU seconds, of the 1,130 that its 1.5 cores give in 751 s; the figure includes the compactions afterwards.
- Their memory follows the database: 422 MB at most for three clinics, and 671 here. We did not find out which part grows.
- Four servers received 2.6 to 9.4% of their commits twice, where the simulation's worst is 0.8%. The cause is unknown.
