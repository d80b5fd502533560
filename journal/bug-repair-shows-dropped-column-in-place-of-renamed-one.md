# `repair` showed a dropped column in place of a renamed one

The sync tester, a model, found it on running nodes. After an unrelated lost commit, a migration's `RENAME COLUMN` failed, and the obsolete values stayed under that name.
It was a regression of [omitting such drops](bug-repair-repeats-drop-of-lost-copy.md).

**Cause.** Only `CREATE TABLE` and `ADD COLUMN` counted as using a dropped name again.

**Fix.** Renames and views count too.

**Test.** `TestDropAfterALostCopyIsNotRepeated`.

**Cost.** If the lost commit was that migration's copy, the drop is repeated, and its revert shows the data.
