# Flow control in a mesh of full servers

## Problem

On 100 machines, 1020813e sustained 10 edits a second on each server at 2 Mbit/s, and 100 at 10 Mbit/s. Offered three times that, it showed up to 70% fewer
commits, with up to 665% duplicates and 10 GB of memory. Traffic was a fixed 0.93 Mbit/s plus 36 bytes an edit. The goals are 50 and 250 edits a second, and 85% of the peak under three times the load.
Both goals leave 50 bytes for a commit, so links must be about 80% busy with payload.

## The simulator

`internal/testing/sim/mesh` runs the real state machine, messages and segment headers. It models the store (32 bytes an edit), the dialers, and TCP as a window
and packet headers on one queue for each uplink and downlink. It has no packet loss, and only merges cost time. A virtual second of 100 servers took up to 4 CPU s, so most options were tried on 32.

```sh
go run ./experiments/dissemination/fleetreturn --clinics 100 --writers 100 --home-clinics 0 --link-mbit 2 --rate 50,50,150,150 --stage 30s
```

Every figure is from one seed or one run. Stages are consecutive, so an overloaded one inherits a backlog.

## Causes

**The fixed traffic is the cost of rounds.** At 10 edits a second the simulated server sent 1.1 Mbit/s, as the real one did. Of 133 kB/s, announcements took 10.5, requests 6.4, credits 2.3,
and segments 114, for 969 commits. A server received 33 segments a second. Each names its epochs and their hashes, and at 29 commits most are too small for the column form. And a server merged 18 times a second, so nearly each of its own
commits had many new parents.

**The collapse starts outside the state machine.** Without contact reports the simulated old build did not collapse, but stayed at 3,200 commits a second. We found the cause by reading
`contact_report.go`. Once a link lags by 2 s, both ends report the unreceived tips, which is 1 kB among 100 writers, and report again whenever those have arrived. Each report crosses every link, outside the
window. With a model of that (`experiments/mesh-flow-control`), reports took 101 of 250 kB/s at 100 edits a second, queues reached 5.4 s, and 1,961 commits were shown.
A ping that waits 1.4 s in such queues makes its link unresponsive.

**Duplicates are a cascade.** When a link closes, a commit that only that peer held is abandoned. So were the later segments of that link, and then every request of any link that might depend on those.

**One neighbour was asked for everything,** through a window that the shared queues held at its minimum of 12 KiB. The others were idle, and all later commits waited for that response.

The simulator reproduced neither the 672 new links nor the collapse at 20 edits a second, which it reaches later. We suspect retransmissions: real interfaces sent 31% more than meshdb counted.

## Changes

No message changed, so all of this also applies on links to 1020813e. Naming epochs by index would save about 4 kB/s at one round a second, which did not justify a second encoding.

| Change | Its own gain |
|---|---|
| No reports on the unreceived commits of a connected server, or on a lag under 20 s; one batch in 10 s on a link with a backlog | The 101 kB/s above |
| Four rings, in place of one and three random links | The busiest uplink went from 1.7 to 1.3 Mbit/s, at a median of 1.1 |
| A round lasts until it has 2 KiB for each writer, while responses are delayed | At 100 servers and 50 edits a second, from 3,495 commits shown to 4,833, together with a larger window |
| Segments of a closed link become missing commits again, and move, before anything is abandoned | After a frozen server's return under overload, the worst server's duplicates fell from 18% to 3.1% |

The rest was measured by removing each from the final build: 32 servers at 2 Mbit/s, 25 s at 180 edits a second, and the second 25 s at 540.

| Removed | Shown at 180 | Shown at 540: median; least | Most unmerged commits |
|---|---|---|---|
| Nothing | 5,737 | 7,266; 5,526 | 11,145 |
| A window of 250 ms of the node's rate | **4,763** | 6,743; 5,504 | 16,066 |
| A request ends at an earlier announcement | 5,737 | **4,521; 1,659** | 21,431 |
| Timeouts of moves and pings grow with the median delay | 5,737 | **4,040; 2,145** | 8,898 |
| A merge takes at most 1.25 s of traffic | 5,722 | 6,996; **3,486** | 16,155 |

A request must be causally closed, and the receiver knows no parents. But each set that a neighbour has announced is closed, so a link keeps samples of them. Their age is also the node's lag.

## Results

| 100 simulated servers | Edits/s each | Shown/s: old | New: median; least | Lag, s | Duplicates, new links |
|---|---|---|---|---|---|
| 2 Mbit/s | 50 | 3,249 without reports | 4,964; 4,673 | 7.7, after 7.4 | 0 |
| | 150, for 30 s | 3,193 without reports | 5,916; 5,100 | 25 | 0 |
| | 150, from 60 to 90 s | | 6,717; 1,095 | 70 | 0 |
| 10 Mbit/s | 250 | | 26,323; 25,378 | 2.9, after 4.3 | 0 |
| | 750, for 15 s | | 28,292; 23,316 | 13 | 0 |

Shown commits include a server's own, and exceed the load while the lag falls. Under long overload single servers stall for tens of seconds, with up to 190,000 unmerged commits, which is 7 MB. We suspect one segment of 16,384 commits on an eighth of an uplink.

Real processes: `meshbench fleet return --clinics 20 --link-mbit 0.5 --steady-rates 30,55,165,165 --steady-duration 20s`, on one loaded machine. Digests and the oracle matched, and neither build had duplicates.

| Edits/s each | Shown/s: 1020813e | New | Referral's median, s: 1020813e | New |
|---|---|---|---|---|
| 30 | 559 | 575 | 2.3 | 1.0 |
| 55 | 685 | 1,054 | 4.6 | 1.6 |
| 165 | 835 | 1,593 | 42 | 11 |
| 165 | 959, least 117 | 2,150, least 1,511 | 45 | 25 |

**CPU time and memory at 25,000 commits a second are not measured.** The 100 real servers showed 14,500 at most without link limits, and the model's merge is cheaper than theirs was. With 20 writers and small tables, 5,220 commits a second took 0.6 cores, of
which SQL had 44%. One request a link, instead of eight, should remove most of the responses that held decoded commits in memory.

## What failed

- **A round of twice the response delay.** A longer round is a larger burst, which delays the responses, so it ran to its limit and the lag to 9 s. At 32 servers, rounds of 250 ms had 14% more bytes and a lag of 2.7 s instead of 6.4. Hence the second bound, by bytes for each writer.
- **Counting the writers in an announcement.** One that follows no merge has a single epoch, so the rounds stayed short. It worked at 32 servers, and failed at 100.
- **A higher delay target for the window** (250 or 500 ms) sustained the peak too, but queues reached 3.6 s under overload.
- **Two requests on a link** gave 4,154 commits a second in the second 30 s of overload, against 5,484 with one. Probably small responses keep passing the large one that everything waits for.
- **Strictly one request** made a fresh commit wait for a whole large transaction. A second may pass a response above 1 MiB.

## Referrals behind backlogs

On the real fleet a referral waited 111 s at the median, and we expected to need a common order of merges. The simulator disagrees. Ranks already order the segments alike, and a server merges them 16 s late on average, which covers most of the difference between servers.

| Simulated return; referral's median/90%/longest, s | Referral | Last server over the bound | Worst duplicates |
|---|---|---|---|
| 100 servers, 60 laptops, 10 Mbit/s: old, with reports | 1.8/3.9/6.2 | 1.29 | 9.9% |
| New | 2.9/4.9/7.7 | 1.20 | 0 |
| 40 servers, 100 laptops: old, without reports | 1.6/5.0/21 | 1.25 | 14% |
| 24 servers at 1.8, 2 and 2.2 Mbit/s, 48 laptops, 260 s: old, with reports | 1.8/22/82 | 1.30 | 2.2% |
| New | 2.8/22/56 | 1.21 | 0 |
| New, and segments wait 20 s before their merge | 2.7/14/67 | 1.22 | 0 |
| New, and they wait until all neighbours have them | 2.9/17/45 | 1.22 | 0 |

Both ways of waiting were rejected (`hold-until-spread.patch`). They leave the median, and cost 57% and 14% more merge time. A server whose link is 10% slower falls behind for the whole return, so only waiting for the slowest
would remove the tail, and that would delay everybody's data by the slowest clinic.

With 20 real servers at 2 Mbit/s and 9 laptops, the return took 49.6 s before and 47.5 s now, against a bound of 40.4. The referral's median **rose** from 1.8 to 3.0 s, probably because rounds are longer while blocks fill the queues.

A simulation of all 300 laptops, at 20 servers, was stopped after 13 CPU minutes and 30 GB, because each laptop buffers the whole return.

**The 111 s were not reproduced.** The flood of reports and servers that were limited by CPU time remain suspects, but only the run on many machines can tell.

## Open

- A link's first exchange is one request to one neighbour, however large.
- A large Apply is not offered relayed segments that complete while it decodes, as it is segments from logs. A restarted server therefore merges its laptops' uploads in two parts.
- The dialers have no budget: each unresponsive link gets a substitute.
