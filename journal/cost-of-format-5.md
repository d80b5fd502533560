# What the fixes of format 5 cost

Each file of [bugs/](bugs) states the cost of its own fix. This entry has the measurements of all together, against 2acaf1fc. Nothing was tuned.
Each build had its own fixture, and the two ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores and no other work, four for each node.
Its host was shared, and was busiest in the first runs.

## A laptop's return

`meshbench return --seed 41 --tail 1s` at full size: 3,000,000 rows, 50,000 operations up and 1,000,000 missed, while the server takes 300 edits a second.
The scoped laptop adds `--scoped --clinics 10`. The oracle confirmed every row and conflict in every run.

| | 2acaf1fc | 7c9faecb |
|---|---|---|
| Full: seconds | 2.50, 2.24, 1.74 | 1.92, 2.13, 1.92 |
| Acknowledgement p99 during the sync, ms | 12.9, 11.9, 6.3 | 12.4, 17.9, 10.2 |
| Bytes down; conflicts | 27.1 MB; 943 | The same, by kind |
| Scoped: seconds | 2.61, 3.22, 2.57 | 4.48, 2.91, 2.86 |
| Its wait, seconds | 1.60, 2.10, 1.57 | 2.70, 1.73, 1.82 |
| The server's CPU seconds | 4.99, 6.28, 4.85 | 9.94, 5.82, 5.65 |
| Bytes down; conflicts | 3.7 MB; 937 | The same, by kind |

The ranges overlap, so three runs show no difference. Two earlier comparisons of the full return, with 88c7842a and 44ee77f9, showed none either.
The scoped return of 44ee77f9 took 6.4 to 8.2 s for 18.3 MB. That was [a fault](bugs/deletion-of-evicted-row-forces-whole-download.md), which only this measurement showed.

## Reverts, collection and commits

`meshbench features --seed 42`, in seconds, and `meshbench sql --cases commit --scale 0.05`.

| | 2acaf1fc | f602bef9 |
|---|---|---|
| Revert an update of 100,000 rows, 5,000 of them edited since | 1.82, 1.30, 1.46 | 1.67, 1.67, 1.71 |
| The same for an insert | 1.67, 1.22, 1.52 | 1.78, 2.11, 1.68 |
| The same for a cascading deletion | 2.16, 1.70, 2.13 | 2.93, 2.87, 2.18 |
| Open conflicts after those and a branch's merge | 115,958 | 115,958 |
| `gc` of all history | 12.3, 12.6, 13.8 | 46.7, 44.8, 48.2 |
| `AS OF` lookups | 0.08, 0.10, 0.09 | 0.21, 0.28, 0.20 |
| Single-row `INSERT`s a second: 1 client | 1,267, 1,272, 1,437 | 1,181, 1,152, 1,207 |
| 32 clients | 12,397, 14,126, 15,476 | 12,102, 10,892, 11,761 |

`gc` takes 3.7 times as long by the medians, and an `AS OF` lookup 2.4 times. Neither was profiled. The commit rate fell by 7% and 17%, but MariaDB's in the same runs
also fell by 8% and 10%, so part of that is the machine.
