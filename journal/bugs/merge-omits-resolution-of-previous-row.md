# A merge left open a delete conflict that the branch had resolved

The merge tester's fuzzer found it on running nodes. A revert had opened a `delete` conflict for an earlier row of a key. The branch resolved it by
restoring or deleting the key's row, and after the merge it was still open.

**Cause.** A merge never superseded the pending presence of an earlier row, since SQL does not show that conflict.

**Fix.** It supersedes one that the branch had superseded, unless the node has changed the row's presence since.

**Test.** The last scenario of `internal/testing/sim/testdata/merged_reverts`.

**Cost.** Not measured.
