# `restore` of a hidden row omitted its children

The history tester, a model, found it on running nodes, in an unreleased fix. The row returned under its new key, without the children that its
deletion had cascaded to.

**Cause.** The resolution restored parents only.

**Fix.** It also restores the children of the deletion at the old key, by `AddMovedChildren`.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** None known.

A reviewer, a model, who did not write the change, confirmed that visit 11 returns in `suppressed_restores`, because `restore` also restores the rows
that the deletion cascaded to.
