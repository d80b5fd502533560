# A merged migration gave an index twice

The rules tester, a model, found this regression of [an earlier fix](indexed-scratch-column-drops-offline-column.md) on running nodes. A migration indexed a helper column with another, and
dropped the helper. One node merged it from a branch and another ran it directly, which gave two indexes and a `schema` conflict.

**Cause.** The merge delivers the index without the helper, under an ID of its own.

**Fix.** That index and the whole one count as one if they have one name and some node has dropped the helper. A rename or a drop applies to both. The revert of one creation leaves the other.

**Test.** `internal/testing/sim/testdata/branch_scratch_references`.

**Cost.** It is part of semantics version 3. Speed was not measured. A rename or drop that only one node makes, before the other's migration by clock, applies only to its own index.
