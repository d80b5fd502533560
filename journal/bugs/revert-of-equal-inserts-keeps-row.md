# One revert of two concurrent inserts kept the row

The core tester, a model, found it on running nodes. Two nodes inserted one row. A revert of both commits left it shown, with a `delete` conflict.

**Cause.** The revert of each insert took the other for a later edit, although both were targets.

**Fix.** The revert of an insert also removes the versions of the inserts that the same revert has undone. Two separate reverts still leave the conflict, as do
key updates and inserts that replaced a hidden value.

**Test.** `internal/testing/sim/testdata/reverted_concurrent_inserts`.

**Cost.** No format changed. Speed was not measured.
