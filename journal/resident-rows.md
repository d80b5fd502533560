# Resident rows

## Problem

Row lookups took 16 of the 41 profiled CPU seconds of a million live operations, with every block cached. A lookup in Pebble searches the memtable's skip list and each level, and
most of those steps miss the processor's cache. A hash index needs about three misses. A large row cache had gained nothing (server-merge-cost.md), because a quarter of the
lookups are of absent keys, and most others are of rows that were not read before.

## Design

An index of *all* rows of a table answers both. Pebble still holds every row, so an index can be dropped at any time.

| Question | Rejected | Chosen |
|---|---|---|
| 30,000,000 rows need 6 GB | All rows or none | Whole tables, in up to 60% of the block cache's memory, which shrinks by as much. A cache below 256 MiB keeps none. |
| When to load | At the start, which delays it and loads unused tables | In the background, once a table's lookups have cost as much as its load |
| Old snapshots | Chains of versions, and their collection | Only the latest version. An older snapshot asks Pebble. |
| Overwritten records | Compacting the arena | A table that is half garbage is dropped, and later loaded again. |
| An ingestion | Adding its rows under the write lock | They are added in the background, and Pebble answers meanwhile. A spilled ingestion drops every table. |

## Figures

`experiments/merge-pieces -cache 2048` on 3,000,000 rows, with 2 cores of an idle machine for each variant. The variants ran side by side, three times. Each run starts
cold, so it includes the loads, and it includes the compactions that follow. The figures are for a million operations. These runs did not check the rows; a randomized test compares every lookup with Pebble's.

| Operations in a piece | CPU s without | With | Seconds without | With | Peak MB without; with |
|---|---|---|---|---|---|
| 1,200 | 33.4, 31.4, 32.5 | 30.0, 27.4, 26.3 | 19.6, 18.3, 18.8 | 17.6, 16.1, 15.3 | 1,260; 1,800 |
| 20,000 | 25.2, 23.6, 23.8 | 22.6, 19.5, 20.5 | 13.3, 12.1, 11.9 | 10.9, 9.2, 9.6 | 1,210; 1,690 |
| 100,000 | 19.2, 18.1, 18.8 | 17.7, 15.6, 16.6 | 10.3, 9.5, 9.8 | 8.0, 6.7, 7.3 | 730; 1,310 |

The runs wrote 750, 800 and 437 MB. **The goals, 15 s and 450 MB live and 10 s and 400 MB in bulk, are missed.** 30,000,000 rows were not run.

We expected a gain of 15 s, from a prototype that loaded all rows before its clock started. In a profile of 36 s on a loaded machine, the 16 s of lookups became 2.3 s before the loads,
2.0 for the loads, 2.3 in the index and 1.5 to maintain it. Go's map accounts for 2.5 s of those, and a table that can be prefetched would save some.

What is left in that profile: memtable inserts 5.6 s, index seeks of the constraint checks 5.0, flushes and compactions 4.0, sealing 3.5. Of the 750 MB, the log has 312, flushes 204 and
compactions 194. Reaching the goals takes sorted runs in place of the memtable, a log without rows (write-ahead-log.md says what that costs), and a filter for the
constraint checks.

## Branches share a server's cache

A branch had a block cache of 16 MiB. If the node's has 256 MiB or more, the branch now uses that. A three-table join of one clinic's patients, with an empty result, took 730, 597 and 623 ms on a
branch with `--cache-mib 255`, and 314, 385 and 406 ms with 1024, in turn on a loaded machine. A laptop's branches keep their own caches, since their memtables could fill its 48 MiB.
