# The cost of the race detector

Under `-race`, `internal/sync/replication` took over four minutes, and its tests of large transfers were slower in parallel than in turn.
Their sizes follow the protocol's buffer limits, so smaller ones would miss the paths that they test.

Up to two thirds of the processor time was in the kernel. The detector clears a large allocation's shadow memory with `mmap`, unless
`GORACE` raises `clear_shadow_mmap_threshold`. These are single runs of that package, all four at once on a shared machine of 32 cores:

| Threshold | `GOMAXPROCS` | Wall s | User s | Kernel s | Peak MB |
|---|---|---|---|---|---|
| 64 KiB, the default | 32 | 283 | 294 | 577 | 10,760 |
| 1 GiB | 32 | 114 | 252 | 28 | 12,824 |
| 64 KiB | 2 | 375 | 279 | 292 | 8,772 |
| 1 GiB | 2 | 183 | 237 | 16 | 8,835 |

`make test` sets 1 GiB, which changes no test. The kernel time of `.ci/run` fell from 45 to 25 minutes, although the second run had a warm build cache.
Its wall time stayed at about 10.5 minutes beside other load, because `internal/testing/sim` took 8 of them in both runs.
