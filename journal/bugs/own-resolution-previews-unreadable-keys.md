# A clerk's preview showed the keys of an unreadable table

With `mesh_resolve_own` and `SELECT` on `patients` alone, the dry run of `delete` listed the keys of the patient's diagnoses, which held their codes.

**Cause.** Previews were written for procedures that may read every table.

**Fix.** Under that privilege, a preview has only counts for a table without `SELECT`, and omits its closed conflicts.

**Test.** `TestOwnResolutionPreviewsNoKeyOfAnUnreadableTable`.

**The same kind.** Refusals named such keys, as did `skipped_rows` and a separated `key`. `shared_edits` had values, and `search` tested a guessed one.
All are filtered in `conflict/disclosure.go` now, for SQL too. The other `TestOwnResolution` tests cover them.
