# A migration that empties the old table shows a deleted row (open)

A tester, a model, found it on running nodes. The row is shown in the new table, beside a conflict on the old one.

**Cause.** It is the cost of [no longer hiding every moved row](bug-repeated-move-migration-hides-all-rows.md), which was worse: a deletion after the copy
now exempts the row, although an earlier one exists too.

**Fix.** None was tried.

**Test.** `move_migration_shows_deleted_row.py`, expected to fail.
