# After `join --rows-only`, a node gave up history that its peer kept

The sync tester, a model, found it on running nodes. The [fix for kept history](sync-omits-kept-history.md) had no effect if a node's first commit was pending.

**Cause.** That commit's predecessor is the zero dot, which every `RangeSet` contained. The commit and its descendants seemed to depend on a missing one.

**Fix.** No `RangeSet` contains the zero dot.

**Test.** `TestKeptHistoryIncludesTheFirstCommitOfTheCluster`.

**Cost.** None known.
