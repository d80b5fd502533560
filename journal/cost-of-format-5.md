# What the fixes of format 5 cost

Each file of [bugs/](bugs) states the cost of its own fix. This entry has the measurements of all together, against 2acaf1fc. Nothing was tuned.

## A full laptop's return

`meshbench return` at full size: 3,000,000 rows, 50,000 operations up and 1,000,000 down, while the server takes 300 edits a second. Each build had its own fixture, and they ran alternately
on an otherwise idle machine with 32 AMD EPYC cores, four for each node. The oracle confirmed all 3,363,220 rows in every run.

| | 2acaf1fc | 88c7842a |
|---|---|---|
| Seconds | 1.70, 1.80, 1.73 | 1.75, 1.66, 1.84 |
| Acknowledgement p99 during the sync, ms | 9.4, 17.7, 8.8 | 9.4, 7.6, 7.2 |
| The laptop's CPU seconds | 6.01, 6.38, 6.15 | 6.24, 5.99, 6.63 |
| The server's CPU seconds | 2.00, 2.69, 2.45 | 2.31, 2.06, 2.32 |
| The laptop's peak memory, MB | 399, 386, 377 | 407, 395, 393 |
| Bytes down | 27.0 MB | 27.0 MB |
| Conflicts | 942 | The same 942, by kind |

No difference exceeds the spread of the runs. The workload has no revert, migration or scope, which is where most of the fixes are.

The same comparison with 44ee77f9 gave 1.58, 1.69 and 2.01 s for 2acaf1fc, and 2.24, 1.80 and 1.59 s, with the same bytes and conflicts.

## A scoped laptop's return

With `--scoped --clinics 10`, 2acaf1fc took 2.60, 2.80 and 2.94 s, and downloaded 3.7 MB. 44ee77f9 took 6.37, 8.24 and 7.26 s for 18.3 MB, with the same 938 conflicts.
That was [a fault](bugs/deletion-of-evicted-row-forces-whole-download.md), and the comparison has not been repeated at this size since its fix.

## Not measured yet

The revert of 100,000 rows with its conflict count, and the commit rate.
