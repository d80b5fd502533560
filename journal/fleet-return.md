# A fleet's return: spreading segments as a swarm

## Problem

On 85 machines, three clinics' returning laptops took 82 to 118 s to reach every node, where the links allow 27. Every neighbour of a
home server asked it for the whole backlog, so the source uploaded each byte eight times, and nobody forwarded anything before merging it.

`go run ./experiments/dissemination/fleetreturn` runs the real protocol in virtual time, with a shared queue on each clinic's link. Its store
is a model: 15 bytes an operation, commits of 128 operations offline and 10 live, and merges that cost 3 µs an operation plus up to 1.5 s for
the pass. Encoding costs no time in it. Without tuning it gave 118 s and 82 CPU s of merges a server, both within the measured ranges. It did not
reproduce the duplicates after a server's death (3.6% against 33%). Every figure below is from one seed, or one run.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Ask each neighbour for different epochs | A server's log interleaves 40 epochs, so each neighbour would encode it again, and their responses would depend on each other. |
| Ask for one stored segment at a time | A segment is 250 KB and eight share an uplink, so a hop takes 1.6 s at 10 Mbit/s. Live commits could not be requested until all bulk data was. |
| The sender grants upload slots | It does not know its uplink's rate, or which links share it. |
| Store segments durably before forwarding them | It adds a state to recover after a crash, for commits that are durable on their laptop until somebody confirms them. |
| **Flood offers, and trade 16 KB blocks from memory** | Chosen. |

Accepting an offer claims its commits without using bandwidth. That keeps the rule of sync-scheduling.md, that a request depends only on older
ones, and lets live commits be requested as before. The log remains the fallback for every failure of the swarm.

## Results in the simulation

Seconds until every node shows every laptop's edits. There are 40 servers at 10 Mbit/s, and 15 laptops with 50,000 edits at each of three.

| Variation | Bound | Before | After |
|---|---|---|---|
| None, 85 nodes | 26.3 | 118.4 | 31.1 |
| Downlinks limited too | 27.0 | 119.3 | 33.1 |
| 2 Mbit/s | 131.6 | 684.6 | 156.2 |
| One clinic returns | 9.0 | 93.2 | 11.8 |
| Laptops at every clinic, 640 nodes | 26.3 | 119.3 | 31.1 |
| 125 clinics, 2,000 nodes, 16,384 edits a laptop | 8.8 | 47.1 | 12.0 |
| All 40 clinics return, each as one laptop with 750,000 edits | 351 | 996, 146% duplicates | 406, 0.4% |
| A home server freezes after 6 s | 26.3 | 113.7 | 50.3; the median node 31.1 |
| The same, and its laptops sync through one of them | 26.3 | | 37.8 |

With uplinks from 1 to 50 Mbit/s, the fast clinics' edits reach the median node in 19 s. Those of a home clinic at 1 Mbit/s take 134 s against a
bound of 90, but took 97 s with a tenth of the live edits. Probably its live commits cost it that much: they wait for the bulk data, so nobody can announce
them, and all its neighbours fetch them from it. That was left.

Each part, by removing it alone:

| Removed | Three clinics, s | One clinic, s | Merge CPU s | Queue p99, ms |
|---|---|---|---|---|
| Nothing | 30.6 | 11.8 | 17.5 | 229 |
| Offers and blocks | 93.8 | 94.0 | 75.6 | 382 |
| A source sends every block once before it repeats one | 32.2 | 18.4 | 18.1 | 228 |
| Rarest block first | 31.2 | 11.9 | 18.3 | 225 |
| Merges wait for larger batches | 30.1 | 11.5 | 73.8 | 235 |
| The window follows the queueing delay (instead, 64 KiB) | 30.5 | 12.1 | 17.5 | 369 |
| Fewer requests for commits that wait for ancestors | 31.0 | 12.0 | 17.8 | 224 |

We expected rarest-first to keep a source from repeating itself. It does not, because a source's neighbours are seldom each other's. The source has to choose.

## Real processes

`meshbench fleet return`, 8 clinics at 3 Mbit/s, 9 laptops with 50,000 edits and 150,000 base rows, on one loaded machine. The bound is 28 s.

| | All nodes, s | Duplicates on servers | CPU s per million operations, median other server |
|---|---|---|---|
| Before | 103.4 | up to 72% | 52 |
| The swarm | 35.3 | 0 | 20 |
| With the changes to live traffic | 33.7, and 32.4 on a later build | up to 0.1% | 18 |
| A home server frozen from 6 to 36 s | 43.8; the other servers 37.3 | up to 7.2% | |

One laptop's return (500,000 down, 50,000 up) took 1.18 to 1.40 s before and 1.30 to 1.44 s after, in four alternating runs each under other load.

## Live traffic

At 2,400 operations a second among 8 servers, each received 95 bytes an operation, against about 22 in bulk. Naming epochs by index in announcements
gave 92. Announcing every 250 ms between servers under load gave 55, and cut their CPU time by a quarter and their disk writes by 40%. It costs up to 200 ms a hop.

## Slow links

A window that follows the one-way delay left a link of 256 kbit/s and 600 ms only 68% busy when both sides sent. Credits queued behind a burst of data and
arrived together, which released the next burst. Smaller messages gave 70%, filtering the delay 74%, pacing at the sender 90%, and a lower gain 92%, each over a
whole transfer of 60 s. With an uplink of 64 kbit/s that figure is about 83%, because the handshake and slow start take long. After the first 15 s, each direction is 93
to 100% busy, and 88 to 97% with commits.

A laptop's edit reached its server 4.4 to 10.5 s after silent outages of 5 to 30 s. Dialling again every second, without giving up earlier attempts or
the silent connection, made that 0.9 to 1.0 s.

## The cost of merging and serving

On 85 machines the swarm took 58.2 s against a bound of 46.3. A laptop and its server took 7.5 to 18 s, and other servers used 23 CPU s per
million operations.

| Cause | Change |
|---|---|
| A home server spent 10 of 59 CPU s encoding the same commits for each laptop. | It caches combined segments. Laptops on a fast link answer every announcement, so that their requests are equal. |
| Choosing between commits and rows decoded eight segments for each laptop: 12 of 44 CPU s in a small run. | Similar backlogs share an estimate. |
| A laptop claimed its siblings' segments first, and merged them with its backlog. | It claims and merges the backlog first. |
| Bulk data was merged every 8 s, and whenever half of the rest had arrived. | It waits 16 s on average, or for two thirds. A limit on the mean wait lets a burst wait no longer than that, and a steady transfer twice as long. |

With one clinic's 15 laptops, 300,000 base rows and 300,000 operations each way, the home server's profile fell from 44 to 16 CPU s, and a laptop's
CPU time from 17 to 9.5 s per million operations. The machine was overloaded, and the slower run also took more live edits.

The simulation's store was set to 26 bytes and 7 µs an operation for these runs. The bound is 45.6 s.

| Mean wait, s | Early merge at | Bulk merges a server | Their CPU s | All nodes, s |
|---|---|---|---|---|
| Before | 1/2 | 9.3 | 30.1 | 53.2 |
| 12 | 3/4 | 5.8 | 25.1 | 51.7 |
| 16 | 3/4 | 4.9 | 23.8 | 52.3 |
| **16** | **2/3** | 4.3 | 23.1 | 51.9 |

One merge runs at a time, so a fresh commit from a peer waits for a running bulk merge, which is now longer.

## Link-up on an idle link

Real processes were idle for 25 s, and a proxy then dropped their connection's bytes for good. Seconds from link-up until the commit was shown:

| Case | Seconds |
|---|---|
| The laptop wrote during an outage of 5 or 20 s | 0.03 to 0.3 |
| It wrote just after the outage | 1.4 |
| It was paused for 5 to 60 s, and the server wrote | 1.3 to 1.4 |
| It was awake, and only the server wrote | 44 |

The last case needs a ping every second, which is about 30 times an idle laptop's 1 MB a day, and was left. Real sleep also stops the timer that detects it,
which adds up to 1 s to the third. The ping timeout after sleep was therefore cut from 1.25 to 0.4 s.

## A clinic whose server is down

Fifteen real laptops fetched 15.6 MB and sent 7.7 MB through one proxy of 10 Mbit/s. The table has the bytes that they fetched over that backlog.

| Arrival | Before | With 1 s before the first request |
|---|---|---|
| Together | 1.0 | |
| One a second, by descending name | 1.7 | 1.03 |
| One every 3 s, by descending name | | 1.56 |
| One every 3 s, in random order | | 1.03 |

A lower name takes over the link. Each such change probably loses a partly received segment, which had 1.7 MB here. Keeping the oldest laptop
instead would avoid that, but names are what excludes a cycle of referrals.

## Mistakes

- An announcement overtook the paced list of available blocks. Neighbours concluded that the blocks were gone, and all read the log.
- A dead server's laptops hold each other's edits, and every server that they fell back to asked for the same segments first. Shuffling the order, and
  asking for fewer at once, took those edits from 60 to 31 s.
- A response counted as complete when its last segment was decoded, although an earlier one was not, and was merged in two parts.
