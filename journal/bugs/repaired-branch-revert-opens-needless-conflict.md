# A repaired branch opened a needless conflict

A tester's checker, run by a model, found it on running nodes. A branch inserted a key and reverted that, and its node inserted the same key. After a `repair` of the branch, the merge opened a `delete` conflict.

Its cause, fix, test and cost are those of [the lost equal write](repaired-branch-loses-equal-write.md).
