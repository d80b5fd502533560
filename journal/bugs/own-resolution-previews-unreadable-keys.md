# A clerk's preview showed the keys of an unreadable table

With `mesh_resolve_own` and `SELECT` on `patients` alone, the dry run of `delete` listed the keys of the patient's diagnoses, which held their codes.

**Cause.** Previews were written for procedures that may read every table.

**Fix.** Under that privilege, a preview has only counts for a table without `SELECT`, and omits its closed conflicts.

**Test.** `TestOwnResolutionPreviewsNoKeyOfAnUnreadableTable`.

**Limit.** Refusals and `skipped_rows` are not filtered.
