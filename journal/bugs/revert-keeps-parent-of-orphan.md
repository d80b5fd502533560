# The revert of an orphan's new parent kept that parent

The core tester, a model, reported it, and a fuzzer repeated it on running nodes. A row was in a `foreign_key` conflict after a concurrent deletion of its parent.
An insert of the parent's key closed that conflict. Its revert reopened the conflict, but left the parent shown, with a `delete` conflict.

**Cause.** The revert kept every parent that a shown child refers to, also for a child that it took away from that parent.

**Fix.** A child that the reverted insert only adopted does not keep the parent. A child that was written without foreign key checks before any row had the
key needs no adoption, and still keeps it.

**Test.** `internal/testing/sim/testdata/reverted_adoptions`.

**Cost.** No format changed. Speed was not measured.
