# A merged restore hid a surviving edit

Found by the core tester, a model. A branch reverted a deletion, and a laptop's edit of the row then reached the node. The merge showed
the older value.

**Cause.** Every version of a deleted row counted as one that had lost a conflict, and was demoted.

**Fix.** An edit that the branch had not seen stays shown. A first attempt failed after a refresh, when the branch has seen the edit,
so one that outranks the value on the branch stays shown too.

**Test.** `TestMergedRestoreKeepsSurvivingEditShown` in `internal/history/branch`.

**Cost.** Not measured.
