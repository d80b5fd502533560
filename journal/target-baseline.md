# The baseline of `meshbench target`

`meshbench return` measured a young cluster in which any laptop writes any patient. It could not show the cost of age, of other clinics' traffic, of MySQL's
collation, or of a fault at the peak. [`meshbench target`](../docs/internals/benchmarks.md#a-large-deployment-after-five-years) adds those. Laptops are full, and photos are plain BLOBs.

## Decisions

| Problem | Rejected | Chosen |
|---|---|---|
| 31 first copies of 30,000,000 rows | A `join` each: 69 s and about 7 GB, times 31 | One `join`. The others enrol in the empty cluster and get hard links to its store: 15 GB in all. They share its page cache. |
| One laptop, and thirty | Two fixtures, of 11 minutes each | One, with a second expectation for the first laptop alone |
| 30 laptops have 30,000 overlaps, and their scope missed only 25,000 operations | Overlaps with the server only | Laptops overlap in pairs, which write in two phases so that the oracle knows the shown value. The first keeps its 2% with the server. |
| 1,500,000 operations on 300,000 rows, each with one writer | First come, first served: by calculation, later laptops could hardly update | The rows are dealt among the writers. |
| Five years of epochs | Real starts and commits | Package `aging`: 8 s. For format 3, `experiments/format-3-aging`: 73 s. |
| A destroyed server's last edits may be only on a laptop | Repeating them on the same cells, where conflicts would depend on timing | The clients move to other cells. |
| Slow fsync | A switch in the product, which old builds lack | `strace` with a seccomp filter. Its own overhead was not measured. |

Wrong guess: that one `import` for each table would still work. With `utf8mb4_0900_ai_ci`, ec7ec5d8 refused line 2,857,989 of `encounters`, at its limit of 512 MiB for a
transaction. Files are now imported in parts of 128 MiB, which was checked on ec7ec5d8 with 8,100,000 rows. That came after the runs below, so **ec7ec5d8 has no figure at 30,000,000 rows**.

## Figures

Each is of **one run**, and the oracle confirmed every row and conflict of each. 1fe08426 is an early build of format 4, with commit sets as paths, and always
has 3,750,000 epochs. Memory and CPU are those of the worst laptop.

**At that age ec7ec5d8 fails every case**: the fixture's `join` ended after 93 s with "the peer does not answer" (`--scale 0.1 --laptops 1`, while four other fixtures were
built). Its figures are therefore with `--epochs 3100`, one for each member.

### Thirty laptops

`--scale 1 --clinics 10 --backlog 250000 --laptop-backlog 50000`, on an idle machine with 32 cores. The scope has the full size (301,084 rows, 25,000 missed operations), and the
fleet a tenth. The laptops share 20 cores. Faults come at half of the time of `clinic`.

| Case | Build | Slowest laptop, s | MB down | Acknowledgement: median; p99; longest, ms | Server's CPU s | Laptop's peak MB |
|---|---|---|---|---|---|---|
| `clinic` | ec7ec5d8 | 7.96 | 204 | 3; 28; 116 | 22.2 | 274 |
| | 1fe08426 | 5.91 | 204 | 3; 23; 71 | 14.7 | 255 |
| `slow_fsync` | ec7ec5d8 | 23.32 | 215 | 86; **12,183**; 14,469 | 28.3 | 300 |
| | 1fe08426 | 12.09 | 258 | 858; **10,005**; 11,866 | 17.2 | 407 |
| `kill` | ec7ec5d8 | 10.21 | 210 | 3; 1,159; 1,381 | 30.5 | 288 |
| | 1fe08426 | 8.14 | **308** | 3; 390; 552 | 24.5 | 326 |
| `destroy` | ec7ec5d8 | No figure: my time limit ended its check | | | | |
| | 1fe08426 | 9.70 | **731** | 3; 33; 88 | | 446 |

A laptop that dials again must also fetch the other laptops' edits that the server has by then, up to 35 MB. That probably explains the bytes after a fault, but was not
traced. The edits use 32 connections, so slow fsyncs queue them in the client, which the latency includes.

### One laptop

| Build, rows, machine | Case | Seconds | Bytes down; up | Acknowledgement p99, ms | Laptop: CPU s; peak MB |
|---|---|---|---|---|---|
| 1fe08426, 30,000,000, idle | `local` | 12.03 | 69.2 MB; 1.14 MB | 6 | 22.6; 486 |
| | `cold` | 16.87 | The same; it read 3,152 MB | 7 | 29.1; 466 |
| | `daily` | 0.38 | 12.1 kB; 5.1 kB | 4 | 0.4; 148 |
| ec7ec5d8, 3,000,000, **shared** | `local` | 9.66 | 69.4 MB; 1.25 MB | 22 | 25.0; 626 |
| | `mobile_link` | 201 | 48.6 MB; 1.33 MB | 20 | 58.4; 587 |
| | `narrow_link` | 1,878 | 58.4 MB; 1.42 MB | 52 | 225; 423 |
| | `photos_up` | 246; the prescription 245 | 8.2 MB; 60.9 MB | 2,027 | 18.7; 680 |
| | `photos_down` | 250; the prescription 250 | 62.0 MB; 0.13 MB | 24 | 8.6; 624 |
| ec7ec5d8, 300,000, 50,000 epochs, **shared** | `daily` | 1.10 | 71 kB; 60 kB | 85 | 0.7; 136 |

The shared machine had a load of 30 to 100, and nothing was pinned. The 3,000,000 rows are `--scale 1 --laptops 1 --backlog 2500000 --laptop-backlog 50000`. The photos used 99% of
the link. An early build of format 4 also showed the prescription after 245 and 250 s, with acknowledgement p99s of 2,588 and 361 ms. The machine probably caused those
stalls: `narrow_link` ran beside `photos_up`, and both had a longest acknowledgement of 7.3 s.

### The benchmark's own cost

The full fixture took 11 minutes, beside four other builds: 3.2 for the import, 1.2 for the first copy and 3.8 for the backlogs. The check of three nodes takes 70 s. That of 32
nodes was stopped after 256 s, so `clinic` has no figure at 30,000,000 rows.

## Not modelled

- One server writes all missed operations, in one epoch. The history is the import and that backlog, not 90 days, and absent members wrote no version.
- The linked server uses `--peer`. With `--advertise`, laptops would dial the servers past their proxies.
- 300 laptops at 100 servers need many machines. `meshbench fleet return` accepts that size and `--collation`, but was not run, and has no age.
