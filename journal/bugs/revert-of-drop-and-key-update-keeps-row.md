# One revert of a column drop and a key update left two rows

`TestHistoryReturnsToEachState` found it in 3 of 300 random scripts. After `DROP COLUMN`, a key update and a deletion, one revert of all three showed the
row under both keys, with a `delete` conflict.

**Cause.** A key update takes a dropped value along as a pending version. Once the revert of the deletion had written that again, the revert of the key
update took it for a later edit.

**Fix.** A value that a SQL insertion wrote as pending counts as that commit's own after a revert has repeated it.

**Test.** Two scripts of `TestHistoryReturnsToEachState`. 600 random scripts pass.

**Cost.** Not measured.
