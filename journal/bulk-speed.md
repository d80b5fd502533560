# Import, conflict lists, export and collection

Every run had 4 cores of a machine whose load average was between 35 and 100 on 22 cores. Wall times vary threefold between equal runs, so
processor time and memory are the evidence. Builds ran alternately.

## Import

Importing 1,000,000 rows with random UUID keys and three foreign keys (172 MB of CSV) spent 18 of 48 processor seconds in the garbage collector and 7 in
the transaction's B-tree. Each row was a key and a value in that tree, and a second key in a map that existed to name the line of a duplicate.

| Build | Processor seconds | Wall seconds | Peak MB |
|---|---|---|---|
| Before | 52.8, 50.0, 45.3 | 41.2, 37.5, 34.0 | 1,883–1,910 |
| Rows in blocks without pointers, sorted once; fields encoded in parallel | 17.3, 16.7, 17.5 | 8.0, 11.1, 20.0 | 1,099–1,307 |
| The commit also folds in steps, which stream rows to tables | 18.0, 15.2, 18.4 | 8.0, 14.9, 21.2 | 875–921 |

The last build also has other changes to sorting. Importing the clinic's 3,000,000 rows took 55.7, 41.3 and 68.0 s before, and 11.1, 18.5 and 30.3 s after.

Duplicates are now found after the sort, so a file with one is read to its end first. To keep reporting the earliest line, the sort also runs after
another error. Reading the CSV and building the operations are still serial: about 3 and 2 s of a run of 7.6 s.

## An UPDATE that computes its values

`UPDATE c SET n = n + 1` on 1,000,000 rows recorded a separate intent for each row, which the garbage collector then scanned. The rows now share one immutable intent.
Each run was simultaneous with one of format 1's build, which records no intents. The load average was above 100.

| Build | Processor seconds | Format 1's | Peak MB | Format 1's |
|---|---|---|---|---|
| An intent for each row | 39.2, 37.4 | 26.2, 23.6 | 1,073–1,091 | 820–833 |
| A shared intent, and [L0 compacted after the import](merge-in-pieces.md#compacting-once-writes-end) | 30.0, 32.0, 27.3 | 24.6, 27.1, 21.0 | 844–859 | 839–855 |

The two changes were not measured separately. Each row still has an entry in a second B-tree, which a flag in the write set could replace.

## Listing 102,000 conflicts

| Query | Before, s | After, s | Change |
|---|---|---|---|
| `SELECT COUNT(*) FROM mesh_conflicts` | 1.94, 1.14, 1.55 | 0.20, 0.15, 0.26 | No row is read unless the query uses `row_key` or `detail`. |
| `SELECT *`, six runs | 1.70 to 3.84, median 3.1 | 1.05 to 2.69, median 2.0 | Details are built in parallel batches. Processor time does not fall. |

`meshdb conflicts --limit 0 --json` takes 7 to 9 s, half of it in the command's own JSON decoding and encoding. It was left alone.

## Export: no gain

The CSV writer was a quarter of an export's profile, so it got a goroutine of its own. Six runs of 364,000 rows took 1.44 to 3.47 s without that and 1.52 to
3.15 s with it, for a fifth more processor time, and Parquet did not gain either. It was reverted; the commit is "tabular, api: encode an export's rows while
its query runs". The rest of the profile is flat: scanning, converting to SQL values, and formatting them.

## Collection

Pebble's event log showed a compaction running during almost all of a `gc`. Flushed files span every key space, so each range of 128 MB rewrote its neighbours
in three levels. A range is now a quarter of the free space, if that is more. Processor time fell from 22.4, 20.8 and 21.0 s to 21.2, 18.5 and 17.4 s; the wall times
(16.9 to 22.9 s, and 12.8 to 23.8 s) show nothing. The guess that this would halve the time was wrong: one compaction thread must still rewrite every row, and it
starts only after a serial scan of 5 s.

`verify` was profiled and left alone. It already uses every core, and no stage takes over a quarter of its 22 processor seconds.
