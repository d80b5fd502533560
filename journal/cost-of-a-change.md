# Making an operation cost what it changes

Several operations cost what was stored, not what they changed, and three could end the process. The figures are from 1 to 3 runs on real
processes, on a shared 32-core machine with a load average of 40 to 130. Trust the memory and processor times, not the wall times.

| Operation | Before | After |
|---|---|---|
| `UPDATE` of one integer in 60 rows with 5 MB each | 2,756 MB; refused at 110 rows | 313 to 425 MB; 498 to 536 MB at 110 rows |
| First copy of a row with 200 versions of 1 MiB | receiver 2,364 MB, sender 1,228 MB | 484 to 512 MB, 237 to 279 MB |
| `history` of a row with 200,000 versions | 384 MB; a core stayed busy after the client left | 157 to 179 MB; stops |
| `LIMIT 1` past 1,000,000 deletion markers, median of 30 | 137 ms | 0.08 ms |
| `gc` of 200 edits in 3,000,000 rows | 3.9 to 5.4 CPU s | 0.01 to 0.05; 1.0 for the first after the load |
| The state sync after it, on the sender | 1.1 CPU s | 0.02 to 0.04 |
| Import of 1,000,000 rows of 240 bytes, with two indexes | 1,570 MB | 903 MB |

## Block property filters do not apply

They were the first idea for both scans: skip a block without a shown row, or without a recent commit. Pebble passes a collector no value
of a `SET`. And filtering a newer block would expose the older value of the same key in a lower level.

## Large values

A current value of 16 KiB or more has a key of its own. 20 edits of a row with 5 MB then wrote 40 kB. The value is stored as a row of one
version, so that salvage can use it without its row. Superseded values go into the history whole; that costs what the edit changed, and
nothing needs reference counts. Pebble's blob files would not help, since they separate whole rows. An ordinary row is byte for byte the
same. One batch of the main job took 10.0, 9.9 and 12.0 CPU s a million operations before, and 10.5, 9.9 and 8.8 after.

A fold reads a large value only if an operation changes its column or the row's presence, if it competes with another, or if an index, check, group or generated
column uses it. Receiving an edit of each of 30 rows with 5 MB fell from 0.41 CPU s and 222 MB to under 0.01 s and 62 MB. A SQL `UPDATE` still *reads* them, one row
at a time, which takes 21 ms for 5 MB: triggers, cascades and key updates all take whole rows, and a placeholder that reached one of them would be written as data.
An `UPDATE` that sorts or joins holds them, up to the statement's memory limit. A scan reads only the columns that it selects.

Two more causes had to go. The write set held whole rows, and now refers to the snapshot for unchanged values once it has 1 MiB. And a
transaction of few rows always took the in-memory path, whatever their size.

## Long histories

A state sync sends a long history in frames before its row. Joining them as they come would break the key order of the staged tables when
an interrupted transfer has several parts. So the receiver notes their offset, and reads them again at the row.

Archive keys are hashes, so they give no time order. Rather than migrate every key, `history` makes one pass that indexes the commits at
about 35 bytes each, and then loads pages. A revert, a diff and a resolution still load a row's whole history.

## Deleted ranges

A second key space for deleted rows was the obvious layout. It adds a lookup to every insert and a write to every deletion of the main job.
It also leaves Pebble tombstones, which cost as much to step over, and which secondary indexes have anyway.

Instead a scan that skips 128 entries caches that range in memory, and each commit removes its visible keys from the ranges. The cursor
is about a tenth of a bare store scan in a profile, or 12 ns a row; a grouped SQL scan takes 600 ns a row. Timed comparisons on this machine
varied twofold between identical runs, and showed nothing. The price: the first scan after a start, or after a large merge over the range,
steps over everything once, and runs of under 128 deleted rows are never skipped.

## Few changed rows

An index from commits to rows would add a write to every operation. But the log already is one, so a collection saves the keys of what it
prunes, if they are few. Most of `gc` was not the scan, though:

| Step | CPU s |
|---|---|
| Before | 5.4 |
| Read only the listed rows, and compact no range that changed by less than a sixteenth | 2.2 |
| Do not compact the log either. Its flush made one table that spanned log and rows, which pulled all rows into the compaction. | 0.05 |

The first version listed nothing if a collection also pruned a bulk load. It now lists the light end of each epoch. Halving the range to
find that end lost half of the edits; it takes a binary search. A collection or state sync of 1,000,000 operations still scans.

On the two running nodes of `meshbench return`, with 3,360,000 rows, three rounds of 200 edits took 0.79, 0.71 and 0.62 s for `meshdb gc`, and 0.09, 0.05 and 0.07 s for the state sync
after it. The `gc` of the whole return before them took 20 s.

## A transaction's memory

An import first sorted through a file instead of holding its rows beside the body, and a large commit got at most 6 encoders and 6 fold workers. The two were not
measured apart. [Transactions larger than memory](large-transactions.md) removed the rest.
