# A merge hid the branch's edit on an idle node

The merge tester's fuzzer found it on running nodes. Two concurrent reverts had left one value twice in a cell, once as a loser. A branch
edited the cell, and after the merge the old value was still shown.

**Cause.** A version counted as one that the branch had left in place if the branch still held any version with its origin and value.

**Fix.** Two versions of the branch's base are compared by their IDs.

**Test.** The fourth scenario of `internal/testing/sim/testdata/merged_reverts`.

**Cost.** Not measured.
