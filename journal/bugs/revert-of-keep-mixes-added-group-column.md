# The revert of `keep` mixed an added column into another write of its group

The merge tester, a model, found it on running nodes. The row showed one node's dose with the other's unit.

**Cause.** The revert wrote each register again by itself, and one write had no version in the added column.

**Fix.** The same as [for `restore`](restore-mixes-added-group-column.md).

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Speed was not measured.
