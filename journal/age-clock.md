# Measuring the age of a commit without trusting a clock

## Problem

Retention needs "this commit arrived 90 days ago". Laptops boot with clocks that are years wrong, and collection cannot be undone.

## Options

1. **The commit's own timestamp.** One origin with a slow clock makes its commits expire on arrival, everywhere. A laptop's month-old
   edits would also get a month less in which to revert them.
2. **The local wall clock at arrival.** One forward jump expires everything.
3. **Monotonic time while running, plus capped credit for downtime.** This was the plan. But across a restart, a real night and a clock
   that was set forward look the same. With a cap of a day, each restart with a wrong clock expires up to a day early, and
   `gc --older-than 1h` removes what arrived a minute ago.
4. **Monotonic running time only.** The first choice. The stored age can only lag real time, also after a crash or a restore, so nothing expires
   early. The cost falls on laptops: one that runs 40 hours a week keeps history about four times as long as configured.
5. **Wall-clock downtime, if a peer's wall clock agrees.** Not built. One wrong time server moves both clocks.
6. **Running time, plus the downtime that a peer's monotonic clock confirms.** Chosen, because option 4 kept a deleted patient on
   a laptop for a year instead of 90 days.

## Confirmed downtime

Each greeting carries a random process ID and that process's uptime. The difference between two readings with one ID has really
passed, whatever happened to any wall clock or disk. What exceeds this node's own running time between them was downtime or sleep,
which Go's monotonic clock does not count either.

An earlier review rejected this, because a peer's age does not say when a commit arrived here. That is true of the commits that
arrived between the two readings: an edit made a minute before the laptop reconnects must not become three weeks old. So only the
commits that had arrived by the first reading age, and the later arrival records move forward with the clock.

| Wrong guess | Consequence | Fix |
|---|---|---|
| Each peer's readings can be credited independently. | Two servers confirm the same night twice (found on paper). | A credit discards the other readings. |
| A record with the same age as the reading came before it. | It can be the first write after the downtime. The seeded test expired a commit 17 hours early. | Such a record moves too. |
| The collector's timer needs no change. | With the age following real time, a laptop that runs from 9 to 17 can miss the daily boundary for ever (found on paper). | It compares periods every 10 minutes. |

A later review found that one peer's clock was then enough to expire history: with random server uptimes, the test pruned a commit
of 38 hours under a retention of 20 days. Each reading now also stores the local wall time, and the smaller of the two differences
counts. The cost is that a gap over which the wall clock went backwards is not counted.

In that test a laptop runs 4 hours in every 24 on average, among three servers that restart at random, with a retention of 20 days. After
120 days its oldest commit is 19.7 days old, and none expired early. With option 4 it would have pruned almost nothing.

## From ages to commits

Log positions were the first idea. A state sync adds commits, and local tombstones, that have no log position at all, so an arrival
record holds the version vector instead. One is written at most once a second, and only after a change. Records are thinned so that
neighbours are at most a sixteenth of their age apart, which leaves a few hundred for 90 days; a deleted record's commits count as having
arrived with the next one.

The background collector runs when the age crosses a multiple of its interval. A timer from process start would never fire on a laptop
that is switched off every evening.
