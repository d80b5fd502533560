# A revert removed another node's equal constraint silently

The core tester, a model, found it on running nodes. One node added a CHECK and reverted it. Another added the same CHECK concurrently, and lost it
with no conflict.

**Cause.** Equal changes count once, so the drop that the revert wrote removed both.

**Fix.** That drop names the change and how many repetitions of it the author had seen. Any further one is a `schema` conflict. An ordinary `DROP`
still opens none, because it can be a later step of the same migration.

**Test.** `internal/testing/sim/testdata/repeated_writes`.

**Cost.** It is part of semantics version 3. Speed was not measured.
