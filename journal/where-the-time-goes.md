# Where the time of the main job goes

Thirty scoped laptops return to one server, each with 50,000 operations, while it takes 300 edits a second. The database has 30,000,000 rows, 3,100 members and 3,750,000 epochs.

```sh
meshbench target --cases '^clinic$' --timeline --cpu-profiles DIR
```

**No cluster was available,** so these are 32 processes on one virtual machine with 32 cores and one disk. Each of the two servers has 4 cores, the laptops share 20, and their proxy carries 1 Gbit/s.
The target's 300 laptops at 10 servers were not run. Each column is one run of 577f0e00 on an otherwise idle machine, and the oracle confirmed all 31,403,599 rows and 15,006 conflicts.
[Benchmarks](../docs/internals/benchmarks.md#options) says how the nodes are sampled.

| | Files in the page cache | Partly evicted: the server read 2.2 GB |
|---|---|---|
| **The wait,** until both sides show what the other held; its limit | **9.7 s; 2.2 s** | 17.4 s |
| **The whole sync,** with the other laptops' edits; its limit | **53.3 s; 10.9 s** | 65.3 s |
| First download installed: 50%; 90%; last | 3.27; 3.47; 3.55 s | 13.35; 13.62; 13.74 s |
| Upload confirmed | 9.40; 9.43; 9.45 s | 17.05; 17.08; 17.09 s |
| The server shows the upload | 9.51; 9.65; 9.66 s | 17.06; 17.09; 17.10 s |
| `meshdb sync` returns | 51.4; 53.1; 53.3 s | 62.0; 63.1; 65.3 s |
| An edit on the server during the wait: median; slowest 1% | 3.9; 92 ms | 9.3; 2,550 ms |
| The same during the whole sync | 3.1; 73 ms | 3.4; 1,665 ms |
| Laptops until 90% of the waits: computing; on disk; sending; waiting | 34%; 2%; 0%; 65% | 18%; 12%; 0%; 69% |
| What they waited for | The upload's confirmation, 63% | The same, 69% |
| The server meanwhile; its busy cores of 4 | 100%; 0%; 0%; 0%; 2.9 | 90%; 10%; 0%; 0%; 2.3 |
| Laptops until 90% of the syncs | 30%; 0%; 11%; 59% | 24%; 3%; 9%; 64% |
| What they waited for | The confirmation, 12%; the second download, 47% | 19%; 44% |
| The server meanwhile; its CPU seconds | 97%; 1%; 1%; 1%; 121 | 93%; 3%; 2%; 2%; 141 |

"Computing" includes waiting for a core. The laptops used 340 CPU seconds in the first column.

## The limits

| Resource | The wait | The whole sync |
|---|---|---|
| Network, from the measured bytes | 37 MB up: 0.3 s | 1,092 MB down: 8.7 s |
| Disk, measured at 444 MB/s and 0.2 ms for an `fdatasync` | Those 37 MB: 0.1 s | The same |
| The server's CPU | 1,500,000 operations at [5.3 CPU s a million](main-job-speed.md#roofline), on the 3.6 cores that its edits leave: 2.2 s | The same, before the second download can start |
| Limit | 2.2 s | 10.9 s |

The CPU line is an estimate from the profile of a smaller merge, not a bound of physics. The job takes 4.4 and 4.9 times these limits.

## Why the last were last

There is almost no tail: 0.01 s in the wait, which is less than the polling interval, and 0.2 s in the sync. All uploads are confirmed within 0.1 s of each other, because the server merges them in one job.
So every laptop waits for all the others' work. The syncs end within 7 s of each other; by then the laptops share the link, and each pair of cores installs three downloads. We did not measure which of those orders them.

## What stands in the way

The laptops mostly wait for a server that is computing, so it needs less to do.

- **The wait is the merge.** The server uses 28 CPU s in it, against the estimate of 8 and about 4 for its edits. Confirming an upload when it is durable, or merging the uploads one by one, would help only the first laptops, since the wait ends when the last is shown.
- **The sync is the scope's pass.** Of the server's 115 profiled CPU s, deciding the changed records takes 22, and encoding the second download 12. The live edits take 21, and the fold 10. For the last 18 s the server uses at most 1.5 cores, while it sends and the laptops install.
- **A cold cache is the hard case.** It nearly doubles the wait, and stalls the server's own edits for up to 3.8 s, against a goal of 0.1. All 32 nodes shared one disk, and we did not tell the server's reads from the laptops' writes as the cause.

Nothing was tuned.
