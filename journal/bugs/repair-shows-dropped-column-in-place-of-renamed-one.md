# `repair` showed a dropped column in place of a renamed one

The sync tester, a model, found it on running nodes. After an unrelated lost commit, a migration's `RENAME COLUMN` failed, and the obsolete values stayed under that name.
It was a regression of [omitting such drops](repair-repeats-drop-of-lost-copy.md).

**Cause.** Only `CREATE TABLE` and `ADD COLUMN` counted as using a dropped name again.

**Fix.** A view counts too, and so does the rename of a column that was created after the loss.

**Failed attempt.** Counting every rename repeated the drop when the lost commit was the migration's copy, so the column showed NULL. That version also ignored the
database of a name. Another tester found both on running nodes.

**Test.** `TestDropAfterALostCopyIsNotRepeated`, `TestDropIsNotRepeatedForTheRenameOfALostCopysTarget`.

**Cost.** If an unrelated commit is lost in the middle of a migration, its rename fails, with a `schema` conflict.
