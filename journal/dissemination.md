# Dissemination: announce and pull, against push forwarding

## Problem

Every commit must reach 640 nodes within 2 s, crossing to each at most 1.05 times, with bytes per node that do not grow
with the fleet. Servers need several links each to survive failures, and every extra link is another way for the same
commit to arrive.

## Options

**Push:** forward a new commit at once to every neighbour but the sender. It costs one one-way delay per hop.

**Pull:** announce it; a neighbour requests it from whoever announces first. It costs three one-way delays per hop.

A push tree with lazy repair, as in Plumtree, was considered and not built. It would have push's latency and pull's
duplicates when nothing fails. But commits from 40 trees depend on each other, so a receiver would have to buffer commits
whose dependencies are on another tree, with no bound that the receiver controls; and pull already meets the latency target
three times over.

`go run ./experiments/dissemination` simulates both on the product's topology, in virtual time. Pull is the real state
machine with its real messages; both use the real segment encoding and pay 22 bytes of TLS per write (TCP/IP headers are not
counted). Servers are 80 ms apart and laptops 2 ms from theirs; a commit has one 100-byte value that does not compress.
Push sends no confirmations and handles no failure, which favours it. Bytes and crossings are per node per commit. Seed 1.

| Nodes | Servers | Commits/s | Pull: bytes | crossings | ms p50 / p99 | Push: bytes | crossings | ms p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| 40 | 3 | 100 | 271 | 1.000 | 206 / 270 | 265 | 1.05 | 48 / 48 |
| 160 | 10 | 100 | 296 | 1.000 | 229 / 403 | 338 | 1.25 | 48 / 90 |
| 640 | 40 | 100 | 319 | 1.000 | 362 / 537 | 391 | 1.35 | 90 / 132 |
| 40 | 40 | 100 | 502 | 1.000 | 296 / 457 | 1,954 | 6.78 | 84 / 126 |
| 160 | 160 | 100 | 579 | 1.000 | 424 / 586 | 2,235 | 7.01 | 126 / 168 |
| 640 | 640 | 100 | 618 | 1.000 | 491 / 661 | 2,383 | 6.98 | 126 / 168 |
| 160 | 40 | 12,000 | 115 | 1.000 | 324 / 505 | 892 | 2.42 | 87 / 129 |

With 640 nodes at 1,000 commits/s and one server frozen without closing its connections, pull had 1.005 crossings, a p99
of 3.9 s and a maximum of 6.1 s. The tail is that server's 15 laptops, which need 5 s to call it unresponsive.

## What the numbers say

- Push looks harmless in the first three rows only because laptops are leaves. Between servers, where the slow links are,
  every commit crosses seven times.
- Pull is not perfectly flat: 16 times the nodes cost 18% more bytes with laptops, and 23% with servers only. Crossings stay at
  one. We attribute the growth to two bounded things, without having measured them apart: servers reach their full eight
  links, and longer paths leave more commits concurrent, so each has more parents.
- Under load pull approaches the payload (115 bytes for 100), because one request covers 50 ms of commits.

## Wrong guess: announce each commit alone while the fleet is quiet

The first version waited 5 ms per announced commit, up to 50 ms, so that below 200 commits/s nothing was delayed. At
100 commits/s it then cost more than push. It also made every node fsync once per commit.

| 100 commits/s | 40 nodes | 160 | 640 | p99 at 640 |
|---|---|---|---|---|
| 5 ms per commit (`15f67d8`) | 386 bytes | 422 | 475 | 411 ms |
| At once after a quiet 50 ms, else every 50 ms | 271 bytes | 296 | 319 | 537 ms |

The only caller that needs the last 50 ms is a commit that waits for replicas, and it now asks explicitly (`HolderQuery`).

## Two costs found by profiling the simulation

- After each commit the machine listed and sorted the whole version vector to find what had changed. That was 25% of all
  CPU time at 640 nodes, more than encoding and decoding together. The graph now keeps a ring of its last updates.
- Encoding responses was the largest cost at 12,000 commits/s (34%), since a server encoded the same recent commits for
  each laptop. Announcements are paced per node, not per link, so laptops send equal requests, and one read now serves them all.

As a check outside the simulator, 8 servers and 4 laptops with real stores (on in-memory file systems) and real TLS ran in one
process on a heavily loaded machine. They exchanged 60,000 commits in 8.4 s. The three nodes whose counters were read had no
duplicate, and a commit was on all 12 nodes after 203 ms at the median and 610 ms at worst.

## Topology

Each server links to its first reachable successor on a hash ring, which makes every partition connected, and to three
servers in an order that is random for each node, which keeps paths short. Both orders are pure functions of the names, so
there is no membership protocol, and a new server changes few links. Skipped servers are retried, so the same links return
when a partition heals. Without that, two healed halves would each have enough links and never meet.

## Where the growth with the fleet comes from

The real fleet's bytes per node per commit grew 28% from 39 to 640 nodes (fleet-runs.md). The simulation at its 135 commits a second,
with bytes counted by message type, gives the same curve:

| Nodes | Total | Segment headers | Rest of Data | Announcements | Requests | Parents per commit |
|---|---|---|---|---|---|---|
| 40 | 255 | 70 | 130 | 40 | 14 | 7.5 |
| 160 | 285 | 94 | 130 | 46 | 15 | 11.2 |
| 640 | 313 | 119 | 130 | 49 | 15 | 17.0 |

We had expected the announcements on the servers' extra links, and planned to shorten their epochs with a dictionary for each link. They are
9 of the 58 bytes. The other 49 are **parents**, at about 5 bytes each: a commit names every head, and the heads are the commits made within
one propagation delay, which grows with the hops between servers. No change of the messages can flatten that. It needs segments that name
epochs more briefly than by 8 bytes, and so are not self-contained, which stored segments must be. It was left.
