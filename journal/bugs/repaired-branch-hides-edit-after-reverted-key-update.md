# A repaired branch hid an edit in a conflict

The operator tester, a model, found it on running nodes. A branch updated a key, reverted that, merged, and edited the row. After a `repair` of the branch, the edit was only in a conflict.

Its cause, fix, test and cost are those of [the lost equal write](repaired-branch-loses-equal-write.md).
