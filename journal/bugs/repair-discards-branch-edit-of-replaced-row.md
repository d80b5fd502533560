# `repair` discarded a branch's edit of a replaced row

The operator tester, a model, found it on running nodes. A merge had given a replaced row another generation than it had on the branch, so `repair` took a later edit for one of a missing row, and listed it as lost.

Its cause, fix, test and cost are those of [the lost equal write](repaired-branch-loses-equal-write.md).
