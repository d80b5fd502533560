# Where the main job's time goes at `1020813e`

`meshbench target --cases '^clinic$' --timeline`: 30 scoped laptops with 50,000 operations each, one 4-core server that takes 300 edits a second, and 30,000,000 rows.
Six runs on an otherwise idle virtual machine with 32 cores, with warm files; three are of `6f2a8f9f`, which differs only in tests. The oracle confirmed all 31,403,599 rows and 15,006 conflicts each time.
Cells are the range of the six.

| | Measured | Limit |
|---|---|---|
| **The wait,** each run, s | 8.7, 10.2, 9.4, 8.3, 9.9, 9.0 | 2.2 |
| **The whole sync,** each run, s | 54.9, 58.4, 55.3, 54.8, 58.4, 56.2 | 10.9; about 14 with today's installs on 20 shared cores |

| Phase, s | 50% | 90% | Last |
|---|---|---|---|
| First download installed | 3.2 to 3.9 | 3.6 to 4.1 | 3.7 to 4.1 |
| The server shows the upload | 8.3 to 10.2 | 8.3 to 10.2 | 8.3 to 10.2 |
| `meshdb sync` returns | 52.0 to 56.7 | 54.4 to 57.9 | 54.8 to 58.4 |

| Until 90%, in % of the time | Computing | On disk | Sending | Waiting |
|---|---|---|---|---|
| Laptops, in the wait | 37 to 41 | 0 | 0 | 59 to 63, for the upload's confirmation |
| Server, in the wait: 24 to 29 CPU s | 99 to 100 | 0 | 0 | 0 to 1 |
| Laptops, in the sync | 33 to 38 | 0 | 10 to 11 | 51 to 56, mostly for the second download |
| Server, in the sync: 105 to 120 CPU s | 89 to 94 | 1 to 2 | 1 to 2 | 3 to 8 |

**The limits.** The wait's is the server's unavoidable CPU time on 3.6 cores, which [server-wait.md](server-wait.md) estimates from each stage alone. The sync adds 1,092 MB at 1 Gbit/s.
Thirty installs of 8 CPU s need 12 s of the laptops' 20 cores, which real laptops would not share.

**The last were last** by at most 0.7 s, and a different laptop nearly each time. There is no tail: all wait for a busy server, so it needs less to do, and its phases must overlap.
