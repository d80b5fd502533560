# `restore` mixed an added column into another write of its group

The merge tester, a model, found it on running nodes. The row showed one node's dose with the other's unit.

**Cause.** The position among a commit's versions of a register identifies a group's write. The restore repeated two writes in one column and one in
the added column, so positions disagreed.

**Fix.** After each restore, revert and merge, `alignGroupWrites` gives the added column one version for each repeated write: its own value, or the
default.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Speed was not measured.
