# One package for sorted runs

## Problem

Four types sorted through temporary files. Between them they had three kinds of file, two encodings of keys and values, and three merge loops.

## Decision

`extsort` has the radix sort, the run in memory, the temporary file, the stored run and the merge.

| User | Takes from `extsort` | Keeps, and why |
|---|---|---|
| Imports, and SQL's spills (`Sorter`) | Everything. Its blocks now have checksums. | |
| A transaction's write set (`kv.SpillingMap`) | The file, stored runs and the merge | A B-tree and a Bloom filter for each run, because it is read while it is written |
| A large merge's result (`kv.Spill`) | The merge | Pebble's table format. Stored runs would have to be written a second time for the ingestion. |
| A large merge's operations (`derive.OperationSpill`) | The file and the sort | Its samples and record format. Each worker reads one key range of every run and sorts that, where a merge would use one core. |

A single type for all four was not built, for the reasons in the last column. The change was not timed by itself.
