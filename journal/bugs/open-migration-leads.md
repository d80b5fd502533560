# Faults of migrations that have no fix (open)

The migrations tester, a model, noted these, and they repeated on running nodes.

| Fault | Cause | State |
|---|---|---|
| Two nodes each edit one column of a pair that a third makes a group. The row mixes them without a conflict (`concurrent_group_mixes_two_edits.py`). | An update names only the versions that it replaces. | If the second editor had synced with the first, it makes the very same operation, and that row is right. Conflicts are derived from the row, so no rule can tell the two. Each update of any row would have to name the versions of all other columns, in case a group is declared later. |
| A row that was inserted while a column was dropped shows NULL after the revert of that drop, not the default (`restored_column_omits_default.py`). | It has no version of the column, and only an added column has a value for such rows. | Not attempted: the restore would have to record that value, so that stores of earlier formats keep their tables. Under `NOT NULL` it is a `check` conflict. |

Three needless conflicts stay, because nothing records which parent was meant: a late child after a second foreign key on the same columns, a reference that a revert returns after its foreign key has moved to rows that
are no copies, and an orphan of a reloaded table whose parent is then inserted with `foreign_key_checks = 1`.

A `repair` gives salvaged commits new IDs, which a copy's recorded snapshot lacks, so a later drop lists their writes needlessly. Adding the new IDs would be wrong: salvaged commits form one path, and a snapshot with one of
them includes each earlier one, also a write that the copy had missed.

The scripts in `test/knownbugs/testdata/open/migration_conflicts` show these four on running nodes.
