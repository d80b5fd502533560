# The revert of a moved parent's restore left its child attached

The core tester, a model, reported it, and it repeated on running nodes. One node's deletion set a child's reference to NULL, and another's key update cascaded
to it. After `restore` and its revert, the child referred to the hidden parent, in a `foreign_key` conflict.

**Cause.** The restore wrote the new key beside the cascade's equal version. The revert took that version for one that had been shown.

**Fix.** The restore supersedes such a version, so its revert writes both back in their ranks. A write of a column group is superseded only if all of its
values are equal, because it must stay whole.

**Test.** `internal/testing/sim/testdata/reverts_of_suppressed_rows`.

**Cost.** No format changed. Speed was not measured.
