# A merge deleted the children of a kept parent, if the branch had dropped their table

The core tester, a model, found this regression of the [fix for work under a drop](branch-drop-discards-work.md) on running nodes. A branch deleted a parent with its
children, and dropped their table. The node's edit kept the parent. Once the drop was undone, the children were missing, with no conflict. Dropping only the foreign key has the same cause.

**Cause.** The merge looked for children by the foreign keys that remain after its schema changes.

**Fix.** It also follows the keys that it drops, by the node's definitions and indexes from before the merge.

**Test.** The last two scenarios of `internal/testing/sim/testdata/branch_drops`.

**Cost.** One more read for each kept parent of such a key. No format changed. Speed was not measured.
