# Finding what changed in a scope

A download should cost what its scope changed, and a server's merges at most 5% more.

| Option | Drawback |
|---|---|
| Scan the scope for each download | 1.6 to 2.1 s for 300,000 rows, whatever changed |
| Read the log since the base | Grows with the edits of all other scopes, and needs history that collection removes |
| Decide membership inside each merge | Reads the parents of every written row while it holds the merge lock |
| **Mark keys in the merge, and decide them later** | The marks are lost when the process ends |

A merge only looks each key and its owner up in a filter in memory. A refresh decides the marked keys, for a download, every 30 s and at a
stop. After a crash, the log since the last refresh replaces the marks.

## Figures

`BenchmarkReturn` in `internal/sync/scopesync`: a laptop lacks 25,000 operations of its scope and uploads 50,000. It gets one download during
the upload and one after it. These are single runs with disks in memory, on a machine that ran other work.

| Rows, and rows in the scope | First copy | Two downloads | Their export | Their processor time |
|---|---|---|---|---|
| 300,000 and 30,000 | 1.15 MB | 0.79 + 0.04 MB | 0.21 + 0.32 s | 0.48 + 0.84 s |
| 3,000,000 and 30,000, with ten times the edits elsewhere | 1.68 MB | 0.84 + 0.03 MB | 0.76 + 0.73 s | 2.13 + 1.40 s |
| 3,000,000 and 300,000 | 11.6 MB | 1.14 + 0.06 MB | 0.51 + 0.65 s | |

A download without changes has 157 bytes. Marking takes 3.4 to 4.9% of a merge's profile; the refreshes come on top of that.

The bytes follow the scope's changes, but the time does not: in the larger database, each changed row is in a 16 KiB block of its own. Only a
storage order by scope would remove that.

| Step, on the first database | Export | Processor time |
|---|---|---|
| One goroutine | 0.44 + 0.58 s | 0.55 + 0.94 s |
| The tables of one depth in parallel | 0.42 + 0.46 s | 0.75 + 0.96 s |
| A record without verdicts is not decided again when it is sent | 0.24 + 0.34 s | 0.61 + 0.86 s |
| Parents come from the index | 0.21 + 0.32 s | 0.48 + 0.84 s |

## Another server

A cursor belongs to one server. In `meshbench target`'s case `destroy`, with 64,000 rows in the scope, the next server's whole copy added 397% to the bytes.

That server can tell which versions the laptop has, but not which rows have left the scope, and it may not name the keys of all rows that changed elsewhere.
A checksum for each key range needs a second round, since scattered transfers spoil most ranges. So it sends a 2-byte hash for each record that should stay. The
fault now adds 28%, against a goal of 10%. The hashes are four fifths of that; dropping those of children would need the laptop to evict along owner keys.
