# A stale copy of a row that got another key is shown (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The rules tester, a model, found it on running nodes. A node changed a row's key, deleted the row and migrated the table. A stale node's copy under the old key is shown, beside `schema`
conflicts. Format 2 has it too.

**Cause.** A key update hides no copy, because that can be the row's only one.

**Attempt.** Counting it if several nodes had created the new table [hid rows that nobody had deleted](marked-copy-of-live-row-is-hidden.md), and was undone. The author of the key update cannot
record a later deletion or copy, so the rule must follow the row's moves in the old table. A change at any of those keys must then check the copy again. That was not built.

**Test.** `test/knownbugs/testdata/repeated_migration_shows_renumbered_deleted_row.py`, expected to fail.

**State under format 5.** A model ran the removed script `repeated_migration_shows_renumbered_deleted_row.py` again, and the fault no longer shows.
