# A restored branch loses its writes to a table or column that a later merge omitted

Found by the fault tester, a model, on running nodes. A branch created a table or column, was backed up, dropped the object and merged. The merge of the restored
branch omitted its new writes to that object, with no conflict, and the next refresh removed them from the branch.

**Cause.** The first merge omitted the object as scratch, but covered the commit that created it. The node therefore never gets the object, and the second
merge took it for scratch too.

**Fix.** `checkWrittenObjectsExist` refuses the merge, the refresh and the unforced deletion, and names the object. The values stay on the branch.
Delivering the creation again was not attempted.

**Test.** `TestRestoredBranchKeepsWritesToAnObjectThatALaterMergeOmitted` in `internal/history/branch`.

**Cost.** The branch's other work merges only after the user has exported those values and dropped the object on the branch. The merge of that drop opens
a conflict. No format changed.
