# `choose` was refused after a group gained a column

The merge tester, a model, found it on running nodes. The error blamed `gc`, which had not run.

**Cause.** The chosen write had no version of the new column, and finding none in the history was taken for collected data.

**Fix.** The column gets its default if it was added to the group, or if the records of all its writers are retained and show no earlier version.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** None.
