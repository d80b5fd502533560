# Restoring a scratch table returned the node's dropped rows

The core tester, a model, found this regression of the [fix for scratch tables](branch-scratch-table-drops-offline-table.md) on running nodes. After the merge of a
scratch table, the node created, filled and dropped an equal one. The branch undid its own drop, and the next merge showed the node's rows too.

**Cause.** The node had no trace of the scratch table, so its own got the same ID.

**Fix.** The merge [reserves the name](scratch-column-duplicates-later-migration.md), which gives the node's table another ID.

**Test.** The last scenario of `internal/testing/sim/testdata/branch_scratch_objects`.

**Cost.** That of the linked fix.
