# A second `restore` left a reference NULL

The second core tester, a model, found it on running nodes. A deletion set a child's reference to NULL. After `restore`, a revert of that resolution and a second
`restore`, the parent was back and the reference was NULL, without a conflict.

**Cause.** The revert writes the NULL under its origin, the first deletion, but deletes the parent under its own ID. The restore took them for separate changes.

**Fix.** A tombstone also lists the deletions that a revert put back in effect, and a restore returns their children too.
If `gc` has removed the first deletion's record, the reference comes from the revert's record.

**Test.** `internal/testing/sim/testdata/repeated_restores`.

**Cost.** Speed was not measured.
