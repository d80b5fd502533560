# Baseline

The tag `baseline` is b7e5dee996ad3db70aba6b5a2ea81c5dafc1b1ae, the first commit on which the main job was run at full size
and checked: 3,000,000 rows in 80 tables, 50,000 operations up and 1,000,000 down, 300 edits a second on the server, and
4 cores a node on loopback. Every row and conflict was right in every run.

The machine was a virtual one with 32 AMD EPYC cores. **It was shared**, at a load average of 50 to 120, and other processes
ran on the pinned cores. Times and latencies are therefore upper bounds; bytes and memory are not affected. For a
comparison, build the tag and alternate its runs with the other build's.

| Workload | Seconds, 4 runs | Bytes per operation | CPU seconds: laptop, server | Peak MB: laptop, server | Acknowledgement in ms: p50, p99, max |
|---|---|---|---|---|---|
| Clinic generator, seed 1 | 7.04, 5.47, 6.90, 6.93 | 27.3 | 13.9-16.7, 8.5-9.5 | 655-681, 320-370 | 3.5-6.7, 29-56, 53-94 |
| The workload on which other databases were measured | 5.56, 5.09, 5.34, 5.34 | 34.5 | 13.9-15.4, 6.6-8.0 | 708-718, 339-361 | 3.2-4.8, 15-35, 33-84 |

The laptop's 14 CPU seconds alone take 3.5 s on 4 cores, and it spends 4 to 6 more on compactions in the next 5 s.

```sh
bin/meshbench return --authors 1 --fixture DIR --runs 3
```

The tag has no SQL accounts, so a fixture for it needs `--authors 1`. Preparing one took about 7 minutes: 42 to 88 s to
import, about 20 s to join, and 340 s to write the backlogs.
