# A repaired branch showed a deleted row

The operator tester, a model, found it on running nodes. A branch updated a row's key twice, and the node deleted the row. After a `repair` of the branch, the merge showed it under the last key.

Its cause, fix, test and cost are those of [the lost equal write](repaired-branch-loses-equal-write.md).
