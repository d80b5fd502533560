# A merge omitted a schema conflict that a revert had reopened

The merge tester's fuzzer found it on running nodes. A branch reverted the undoing of a drop, which reopened the conflict of an offline value. After
the merge the node had the drop and no conflict.

**Cause.** A merge extends a drop to every commit that the branch had seen, and so to those that the revert had left out on purpose.

**Fix.** The drop of a revert is not extended to a commit that it leaves uncovered on the branch.

**Test.** The third scenario of `internal/testing/sim/testdata/merged_reverts`.

**Cost.** Such a merge scans the branch's table once. Not measured.
