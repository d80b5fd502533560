# Transactions larger than memory

## Problem

An import or an `UPDATE` of 1,000,000 rows took over 1 GB, on laptops that have 512 MB. Heap profiles showed no single cause:

| Holder | MB | Now |
|---|---|---|
| The write set of an `UPDATE`, and a second tree for its computed columns | 320; 75 | `kv.SpillingMap`: sorted runs in a file, above 32 MiB |
| The commit's body | 220 to 240 | In the same file above 32 MiB; each part of 3.5 MB is a step of the fold and a chunk of the segment |
| The fingerprints of the written rows | 88 | In the file, with an 8-byte hash of each key in memory |
| Index changes, and their sorted copy | 270 | A third of a merge's budget |
| The encoded body, as one Pebble value | 71, and copies in the table writer | Values of at most 4 MiB |

The earlier belief that a bound needs another commit format was wrong: the hash streams, and a segment's chunks were already independent.

## Result

Peak resident memory and CPU seconds of a running node on an 8-core virtual machine. The wide table has a UUID key, 240 bytes a row and two indexes; the narrow one has three integers
and one index. The first and last columns ran in turn, twice; the middle one is one earlier run. The changes were measured together.

| 1,000,000 rows | Format 1 | Before | After |
|---|---|---|---|
| Wide import | 1,149, 1,084 MB; 18.4, 18.6 s | 1,036 MB; 19.7 s | 358, 362 MB; 15.7, 21.7 s |
| A peer receives it | 726, 889 MB; 11.4, 11.6 s | | 372, 413 MB; 8.7, 9.1 s |
| Wide `UPDATE` | 1,126, 1,184 MB; 37.0, 32.0 s | 1,116 MB; 46.8 s | 408, 366 MB; 20.6, 20.7 s |
| Narrow `UPDATE` | 665, 664 MB; 18.8, 19.4 s | 537 MB; 21.1 s | 356, 379 MB; 11.9, 16.1 s |

Twice the rows added 26 to 50 MB on the writer. The receiver holds the encoded commit, and took 522 to 554 MB until its index changes got the smaller budget too.

The CPU time of an `UPDATE` had gone to the garbage collector, which marked the trees, and to a Pebble `Get` for each row: about a fifth each. A transaction now keeps an iterator for
each table from its 32nd lookup on. Small transactions cost the same: 6.7, 7.1 and 8.8 CPU s for 1,500 of them, against 6.4, 7.3 and 9.2 s at the same time on other cores.

## Options

| Option | Result |
|---|---|
| Map the body from a file | Its pages still count as resident. Not built. |
| A temporary Pebble database as the write set | It cannot roll back to a savepoint, which every statement takes. Immutable runs can be shared by savepoints. Not built. |
| One tree for all spaces of the write set, read back by repeated searches | Built first. Searching it was a quarter of the statement's time, so each space has its own tree, and the commit merges the runs. |
| Spill the body from its first 3.5 MB | An import of 100,000 rows took 0.93 s instead of 0.74. It saved about 100 MB only where rows are narrow. |

## What still grows

- 8 bytes a row for its key's hash, 8 for an import's line number, and the runs' filters and block indexes.
- A commit that needs reference marks is loaded whole, because the mark of one operation can depend on any other.
- Reverts and branch merges build their operations in memory, and a primary key update keeps its old key there.
