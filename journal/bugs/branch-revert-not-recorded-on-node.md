# A merged revert had no review list

Found by the core tester, a model. A patient merge was undone on a branch. On the node it had no review list, and could be reverted a
second time.

**Cause.** The merge commit did not carry the `revert/ID` settings of the branch's commits.

**Fix.** A merge or refresh carries their net effect for the node's commits. The review list is that of the whole merge, so it can also
list children of rows that the branch changed otherwise.

**Test.** `TestMergeRecordsRevertsOfBranch` in `internal/history/branch`.

**Cost.** Not measured.
