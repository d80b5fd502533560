# `restore` omits a child that a branch gave to a parent with a changed referenced value

A fixer, a model, found it, and it repeats on running nodes. The child's reference stays `NULL`, with no conflict.

**Cause.** The merge [omits the branch's referenced value](restore-after-merge-shows-corrected-dose.md), so it does not record the child's reference to that value either.
The attempt to deliver that value failed.

**Fix.** The merge [records the value that the parent has on the node](restore-omits-renumbered-child-of-renumbered-parent.md).

**Test.** The scenario `cleared_references_of_changed_parents`.

**Cost.** The merge stores one more value for each column of such a reference.
