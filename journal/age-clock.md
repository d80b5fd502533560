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
4. **Monotonic running time only.** Chosen. The stored age can only lag real time, also after a crash or a restore, so nothing expires
   early. The cost falls on laptops: one that runs 40 hours a week keeps history about four times as long as configured.

## From ages to commits

Log positions were the first idea. A state sync adds commits, and local tombstones, that have no log position at all, so an arrival
record holds the version vector instead. One is written at most once a second, and only after a change. Records are thinned so that
neighbours are at most a sixteenth of their age apart, which leaves a few hundred for 90 days; a deleted record's commits count as having
arrived with the next one.

The background collector runs when the age crosses a multiple of its interval. A timer from process start would never fire on a laptop
that is switched off every evening.
