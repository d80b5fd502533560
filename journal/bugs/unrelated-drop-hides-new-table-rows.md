# The drop of an unrelated table hid a new table's rows

The history tester, a model, found it on running nodes, in an unreleased fix. Two nodes created `wards` and dropped `old_codes`, which had similar columns. Rows that one inserted into `wards` in between
were hidden, because the other had deleted those keys from `old_codes`, and `keep` deleted them. In a migration of two similar tables, the copy of one table's row was hidden for a deletion in the other.

**Cause.** Any insert between the clocks of the two statements counted as a copy.

**Fix.** That rule is removed. Only a row that `INSERT ... SELECT` [marked with its source](sync-before-drop-returns-deleted-row.md) is hidden, and `keep` deletes only the copies of its own row.

**Test.** `internal/testing/sim/testdata/marked_copies`.

**Cost.** As in format 2, a deleted row that an application copied by plain inserts was shown, beside the old table's conflict, until [its values](indirect-copy-shows-deleted-row.md) came to tell it from a new row.
