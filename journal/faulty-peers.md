# One faulty laptop among healthy ones

## Problem

In one fleet run some laptops had corrupt log entries, and two home servers made no progress for 11 minutes, also on their healthy laptops.
We had no trace of it, so we read the protocol for everything that links share, and reproduced faults on the simulated network. **We
cannot say which of them that run met.**

| Fault | What healthy nodes suffered |
|---|---|
| The laptop cannot read an entry | Nothing. But it closed the link without sending the valid segments that it had read ahead. |
| Corrupt headers, an omitted commit, an unknown parent | Nothing that a test showed. An unknown parent was noticed only once its request was the oldest. |
| Corrupt bodies, or an invalid operation | The segment was relayed before anybody verified it. Each node's whole batch failed, and was repeated one segment a merge. Every reconnection started that again. |
| The laptop answers pings and sends no data | Its request became the oldest, and so held the capacity that prevents a deadlock of full buffers. With 72 MiB of another peer's segments waiting for a moved request, the server never asked for it. |

Only the last is a standstill. It needs a full buffer, which only the largest runs reach.

## Options

| Option | Verdict |
|---|---|
| Verify a segment before relaying it | Not built. It would decode every upload twice, about 1.2 CPU s for a clinic's return, and miss what only the fold refuses. |
| A message that withdraws an offer from the swarm | Not built. Neighbours have often begun the merge by then. |
| **The store names the segment; otherwise bisect** | Decoding and admission know the segment. An error of the fold takes a logarithmic number of merges. |
| **Remember refused commits** | They are merged alone, alternating with other batches, and neither offered nor accepted. |
| **Reserve capacity for each link's oldest request** | The bound on memory grows by a segment for each link. |

A refused segment's commits become missing again, so a neighbour with an intact copy is asked, and nothing that depends on them is dropped.

Eight servers, six healthy laptops at the first, and 0.5 s a merge, whether it fails or not. The faulty laptops have one corrupt body each and dial every second. One seed.

| Faulty laptops | Home server shows all valid commits, s: before; after | All nodes, s | Failed merges in the next 30 s |
|---|---|---|---|
| 0 | 0.5; 0.5 | 5.4; 5.4 | 0; 0 |
| 1 | 7.5; 0.5 | 12.5; 6.7 | 287; 30 |
| 3 | 6.0; 2.5 | 7.0; 6.5 | 335; 60 |

On the five machines of home-server.md, we changed a byte in the last stored segment of three of the 15 laptops. One run each:

| | `5c2c663` | After, with the changes of home-server.md |
|---|---|---|
| The server shows the 12 healthy laptops, s | 18.7 | 5.3 |
| Every laptop shows them, s | 26.1 | 9.6 |

That is still about 2 s later than without faults, because each bad segment restarts the server's decoding once.

## A healthy node reported damage

One of about 40 servers refused SQL after a restart, with a damaged table that was "intact now". At a start, the check of the tables' sizes ran beside the first
compaction, and took a table that it had deleted for missing. A test reproduces that race. The check now ignores tables that are no longer current.

## A mistake

At first a full disk was bisected too. The halves then fitted, and the merge used the space that it had just been refused. That error is the receiver's own, so it
still ends the sender's link and is not remembered.

## Left

A node receives one snapshot at a time, so a peer that answers pings and stalls its snapshot delays another peer's snapshot, though not its commits.
