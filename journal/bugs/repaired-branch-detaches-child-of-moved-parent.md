# A repaired branch detached the child of a kept parent

The operator tester, a model, found it on running nodes. A branch replaced a parent to which the node gave another key. After a `repair` of the branch, the merge kept the parent and set its child's reference to NULL. This shape was checked on running nodes only.

Its cause, fix, test and cost are those of [the lost equal write](repaired-branch-loses-equal-write.md).
