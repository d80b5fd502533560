# A laptop's drop from before its upgrade undid a revert

The operator tester, a model, found it on running nodes. An upgraded server dropped a table and reverted that. A laptop repeated the drop under format 2, and the table vanished with no conflict.

**Cause.** A repeated drop of format 1 or 2 [always applied](upgrade-returns-dropped-table.md), so that an upgrade changes no schema.

**Fix.** A restore records that it follows the upgrade (`Change.FollowsUpgrade`). No older drop can have seen it, so a repeated one is skipped, and one by another statement opens a conflict.

**Test.** `TestOnlyLegacyDropRepeatsAfterItsRestore` and `TestLegacyDropByAnotherStatementConflictsWithARestore` in `internal/model/schema`.

**Cost.** An optional field of a restore, in format 3. An older drop still opens no conflict with an earlier `ALTER` that it had not seen: it does not say whether its own node ran the same one. That is the result of format 2, which an upgrade must keep.

A reviewer, a model, who did not write the change, confirmed the change to the first test, because it keeps both earlier cases with their results, and only adds
the older drop against a restore of format 3.
