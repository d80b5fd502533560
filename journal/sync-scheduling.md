# Scheduling requests without deadlock, and the size of the window

## Problem

A node pulls different commits from different neighbours, and those commits depend on each other. Buffers must be bounded.
If each link's buffer fills with commits that wait for another link's, nothing moves.

## Options

1. **Assign each epoch to a neighbour.** Segments from two neighbours then depend on each other in both directions. The
   scheduler must cut segments at commit boundaries, and the store must encode each piece again.
2. **One neighbour at a time.** Simple, but one laptop on a slow link would hold up the other fourteen.
3. **Request everything that a neighbour offers and nobody was asked for** (chosen). An announced set is causally closed, and
   so is a union of such sets. Each request therefore depends only on older requests, never the reverse.

The plan was option 1's commit-level scheduler. Option 3 made it unnecessary: the oldest request can always be applied, one
pass over the requests finds every applicable segment, and segments are applied whole, so the store logs the bytes it was
sent. Requests that do not depend on each other do not wait for each other.

The price is paid on failure. When a request is cancelled, its remainder will be requested again, and so become newer than
requests that depend on it. Those are dropped as well, judged by whether their sender holds an abandoned commit. Fifteen laptops
that upload their own work are untouched by each other's cuts. A relay that froze under load cost 0.5% duplicates over a 10 s run.

A snapshot is outside this order. It reserves no commit, so a slow one blocks no other link.

## Moving a request

One rule covers dead, paused and trickling neighbours. Every 2 s, a link with an overdue request has its rate measured, and
its requests move if another link holds the commits and has not itself been measured at less than twice that rate. Without
that memory, a laptop whose own uplink is the bottleneck would move its request every 2 s for ever and lose a partial segment
each time. Time in which the receiver withholds credit does not count.

## The window

TCP's flow control is not enough. A kernel send buffer of 4 MB is 16 s of a 2 Mbit/s link: a cut every 30 s would lose half
of what was written, and pings and confirmations would wait behind it. The receiver therefore grants credit for what arrived
in the last two round trips plus 200 ms, at least 64 KiB. That needs no bandwidth estimate, and grows by itself on a fast link.
A partly received segment is kept, by digest, for the next connection, so one commit can be larger than a connection lasts.

| 2 Mbit/s, 200 ms, cut every 30 s | Link busy | Extra bytes |
|---|---|---|
| Simulated, 20 MiB in 3,000 commits | 94.3% | 1.3% |
| Simulated, 20 MiB in one commit | 94.2% | 1.4% |
| `meshbench return`, 500,000 operations down and 50,000 up, 58 s with one cut, one run | 92.7% | 0.8% |

Most of the idle time is the five or six round trips from dialling to the first data.

Batches size themselves: whatever is decoded when an Apply ends is the next batch. On the slow link each segment
was applied alone, which cost the laptop 30 CPU seconds on a loaded machine, but never held up the link.

On a fast link the batch limit trades time for memory. With 500,000 operations down, 4 cores a node and a loaded machine, a
limit of 250,000 operations peaked at 457, 484 and 513 MB on the laptop, and one of 125,000 at 392 and 415 MB. Back to back, they
took 1.47 s against 1.88 and 2.14 s, which is too few runs to trust. With 32 workers, 250,000 peaked at 635 MB.
main-job-speed.md has the later work that bounded the heap, raised the limit, and made an Apply wait briefly for a fuller batch.

## Liveness on a budget

An idle laptop may use 1 MB a day, but must leave a dead server within 10 s at peak. The ping interval is 2 s after any real
traffic, and quadruples up to a minute while there is none. The first version used 969 KB a day (counting two IPv6 packets per
message), twice the estimate: both sides' timers expired together, so both pinged. With a longer limit on the accepting side
it is 486 KB.

## Testing

Seeded runs link, cut, silence and pause nodes at random, then require convergence, exact counters and that no buffer or view is
left. 600 seeds found one fault, an entry left in the map of requested commits after a cancellation during an Apply. 700
seeds on memory replicas and 350 on real stores with collection now pass.
