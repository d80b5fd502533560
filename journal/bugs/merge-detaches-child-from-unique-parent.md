# A merge detached a child from its parent

The core tester, a model, found it on a running node. A branch changed a reference to a `UNIQUE` column and changed it back, while its node repointed the child.
After the merge the child had a false `foreign_key` conflict, and no longer followed its parent. It was a regression of
[the fix for equal references](branch-reference-with-equal-value-lost.md).

**Cause.** That fix took the absence of an `update` conflict for equal values. A change that cancels out opens none either.

**Fix.** It compares the values.

**Test.** The last script of `internal/testing/sim/testdata/moved_parents`.

**Cost.** None.
