# `restore` set a reference that a branch had cleared

The record tester, a model, found it on running nodes. A branch set a child's reference to NULL while the node deleted the parent, which did the same. After the merge, `restore` of the
parent attached the child again, with no conflict. A revert's NULL was lost in the same way.

**Cause.** The merge writes its equal NULL as a pending version, and the search for the writers of a NULL skipped those.

**Fix.** A pending NULL with an origin counts as that commit's. A merge gives it the branch's transaction as its origin, unless that also inserted or removed a row of the parent table. Counting
every pending NULL was tried first: it left a child detached whose parent both sides had removed.

**Test.** `internal/testing/sim/testdata/merged_detachments`.

**Cost.** Such a version stores an origin. Speed was not measured.
