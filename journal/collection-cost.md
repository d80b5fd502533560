# What a collection costs, and whom it delays

## Problem

`gc` of all history at 3,000,000 rows took 12 to 14 s under format 4, and [45 to 48](cost-of-format-5.md) under format 5. With 50,000 open `delete` conflicts, a daily `gc` of 100 updates took 21 to 36 CPU s,
and a sync waited 8 to 16 s for it. Both came from fixes of `restore` after a collection, which were not measured.

The figures are single runs with four threads, on a machine with other load, so compare CPU seconds and bytes.

## Compactions in key order

Format 5 collects parents before their children. The freed ranges reached the compaction plan in that order, and it could only extend its last range, so it rewrote the same files again and again.
The plan now keeps the ranges, and sorts and combines them at the end. It compacts earlier only once they have freed a quarter of the free disk space, which bounds what the collection writes meanwhile.

| | Before | After |
|---|---|---|
| 80 tables with foreign keys: MB written; CPU s | 1,517; 13.1 | 630; 7.0 |
| The same without the constraints | 650; 6.1 | 642; 6.8 |
| All history at 3,000,000 rows: CPU s in compactions | 36 | 9 |

The last row's first run also had 300 edits a second. Without edits, that `gc` now takes 17.5 and 18.4 s, and 22 to 24 CPU s. The goal is 15 s. About half is the steps, and half the compactions, which run on one core after them.
Overlapping the two was not tried, because the tables are not collected in key order. Pebble's parallel compaction is unsafe here; see `CompactionScheduler.StartManual`.

## Pins

A collection keeps the tombstones that resolving a conflict could restore. It finds them by running that restoration, about 130 µs for each row and as much again in Go's collector. It ran it in every collection, under the merge lock.

1. **The pins are computed without the lock.** A step then checks, under the lock, that no conflict has opened since, and otherwise releases it and adds the pins of the new ones. After 8 such rounds the collection keeps every row that a pin could name,
   to its end: going on with later tables would collect the children of a kept parent. A step also reads 4 MB instead of 32.
2. **Only a row that a restoration can visit needs them:** one with a deletion, a reused key, or a NULL reference that its insert did not write (`cascade.CandidateFilter`). A temporary assertion compared that filter
   with complete pins in the scenarios and random histories. It rejected 880 of 6,360 collectable rows, and none that was pinned.
3. **An unchanged input needs none.** The first guess was that 2 would be enough. But a conflict that outlasts the retention has expired tombstones of its own, so every later collection needed the pins again. The store now remembers, in memory, a hash of the
   rules and one of the pinned rows. If the next collection's rules and pinnable rows have the same hashes, it keeps those rows. A wrong match could only keep too much.

| A daily `gc` beside 50,000 `delete` conflicts | CPU s | Longest sync, s |
|---|---|---|
| Before | 36.2 | 15.9 |
| After | 1.5 | 0.08 |
| Beside as many `update` conflicts | 0.8 | 0.03 |

**The gain in CPU time is from 3 alone, and needs a quiet day.** After a restart, an expired deletion, or a change of the conflicts that pin rows, the collection still runs the whole restoration, with a peak of 525 MB. It only delays nobody.

## Rejected

- **A faster restoration.** The profile is flat: reading rows, previews, child indexes and allocation each take a fifth or less. It would have to gain ten times.
- **Keeping the pins between collections, and adding those of new conflicts.** Pins can grow without a new conflict, as when a second deletion of a pinned parent arrives. Within one collection such a commit has not expired; by the next it can have.
  A missing pin loses data, so remembered pins may only ever say "keep".
- **Remembering each pinned row.** A collection could then keep a parent by old pins and collect its child by new ones. One decision for the whole collection cannot.
- **Taking the lock after 8 rounds.** That is the old stall, on the busiest servers.
