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

## Not measured yet

The scoped return, the revert of 100,000 rows with its conflict count, the commit rate, and the fixes after 88c7842a.
