# The time of the CI

## Problem

`.ci/run` took 31 minutes on 32 cores, in four serial stages: the linters, the tests under the race detector, the encrypted tests and the scripts.
Every change waited for that. The goal was 15 minutes, without dropping a test or moving one to a nightly run.

## Where the time went

The figures are CPU seconds of one run on a machine with a load average of 130 to 350, where wall times mean nothing.

| Work | CPU s | What limited it |
|---|---|---|
| Compiling, with and without the race detector | 770 and 410 | The chain of imports |
| Building an earlier release | 215 each | One at a time, again in each run, while scripts held the other slots |
| 672 scripts | about 1,400; the longest 36 | Eight at a time, and the open ones before the fixed ones |
| 29 tests of sequential histories, without the race detector | about 300 | With it they take over ten times that: 176 against 15 for `TestPolicyIntentHistories` |
| The scoped fleets, under the race detector | over 1,250 | Five tests in one process |
| A package's tests | 10 to 98 for ten tests of `sql/engine` | One process. Only 95 calls of `t.Parallel` are among that package's 800 tests, so it used about one core. |

The first guess was that the scripts needed a cheaper tier, since 94 of them take 58% of their time. But all together need under a minute of 32 cores.
The stages were slow because they left cores idle.

## What changed

- **The stages run at once,** one for each 8 cores, so two cores still run them in series. Both kinds of build come first: concurrent `go` commands do not share
  a compilation that is under way.
- **`test/shard` divides a package among processes** of ten tests, or of one for the simulators. It is an `-exec` program of `go test`, which still builds each test binary once, and prints its usual lines.
  Lock files limit all instances together to one process for each core, and each has at most four threads.
- **Sequential histories run without the race detector.** One goroutine drives each. The delivery orders with local commits during merges, power loss, I/O errors and lazy values keep it,
  as does the SQL engine's own package. So do the first four seeds of `TestHistories`, and the first two of the two main scoped tests, in a second run.
- **Releases are cached** by commit and Go version, outside the tree.
- **Scripts run on half of the cores,** with 250 ports each instead of 1,000. None of the 29 that measure time or memory failed at the load above, so they get no slot of their own.
- **No test delays the parallel ones of `test/`.** Go runs a package's serial tests first, and a test with parallel subtests is serial unless it calls `t.Parallel` itself. Twelve lacked that call,
  and one sets `TMPDIR`, and now has its own process. In the measured run, `test/e2e` was still in its serial tests after 19 minutes. The shards also have a lower priority than these tests.
- `GOGC` is 400 for the builds. Its gain was not measured apart.

## The first complete run

At first only the intent, policy and saved-store histories had lost the race detector. That run shared its machine with a load average of 200 to 400, and took 38 minutes and 75 GB.

| Stage | CPU s |
|---|---|
| The two builds | 970 |
| `make test`; its sharded processes and those of the encrypted stage | 24,900; 13,900 |
| The scripts; the encrypted tests; the linters | 1,570; 1,120; 1,440 |

That is 30,000 CPU s, or 16 minutes of 32 cores, so the limit had become the amount of work. Four processes of the simulators had used 540 to 790 CPU s each when they reached their timeout. The scenarios, the fault histories,
and the scoped fleets therefore lost the detector too, which removes over 4,200 CPU s and most of the largest processes. The next largest are `test/e2e` and `test/mysql`, whose nodes
have the detector, and the damage and power-loss tests of `sim` and `branch`, at 330 to 560 CPU s each.

## The second run

It took about 19.5 minutes and 25,500 CPU s, which misses the goal. `test/mysql` and `test/platforms` ended last, after 1,052 and 1,027 s, and `test/e2e` after 723. The load average had fallen to 7 by then,
so the tail is those two packages' serial work, which had shared the cores with the shards until then. Their tests were not timed one by one. `test/platforms` builds its two binaries one after the other, inside its test.

## Rejected

- **A nightly tier.** A regression would be found a day after its change.
- **`t.Parallel` in every test.** Under the race detector, many parallel tests in one process slowed each other down by over ten times, and some tests set the environment.
- **A `go test -run` command for each shard.** Each would link the test binary again, and concurrent ones would compile it again.
- **Sharding `test/`.** Its tests are parallel and do their work in other processes, and each shard would build the binary again.
- **`GOGC=300` for the sharded tests.** Under the race detector, twelve processes had 2.9 to 7.5 GB each, and the run 80 GB. It was stopped for that after 26 minutes, so its figures are incomplete.
- **`-trimpath` for the releases,** so that the build cache would serve any directory. It would compile all dependencies a second time.

## A port that another program takes

A benchmark reserves a node's ports when it adds the node, and binds them minutes later. The reservation is a UDP socket, which only other benchmarks respect, so an unrelated
server ended an eight-minute preparation. `Node.StartOnFreePorts` gives such a node new addresses. Plain `Start` does not: a proxy or peer that has the old address would wait for ever, which is worse than an error.
So the server of a timed run with a linked server, and the nodes of a running fleet, still fail on a taken port. Holding the TCP ports instead would make a stopped node accept connections, or
need socket options that differ by system.
