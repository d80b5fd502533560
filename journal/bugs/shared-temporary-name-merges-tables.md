# Two migrations through one temporary name get one table (open)

A merge tester, a model, noted it, and it repeated on running nodes. Two nodes each create an equal table `tmp`, fill it and rename it differently. One table has the rows of both, and a `schema` conflict
holds the other rename. With a column, the two values of each row are in an `update` conflict.

**Cause.** Equal creations count once, so that a migration can run on several nodes. Only the later renames tell that these differ, and the rows already name the table by then.

**Attempt.** The writer can rename a table that only it has created and written by creating the new one, copying the rows and dropping the old one. That was run as SQL statements, on two nodes that had each inserted one row into `tmp`:

| New names | Renames | Copies |
|---|---|---|
| `heights` and `weights` | One table with both rows, and a conflict | Two tables with one row each, and a conflict for each row |
| `heights` on both | Both rows | Both rows, and a conflict for each |
| `heights`, and no rename yet | Both rows | The second node's row is only in a conflict |

The writer cannot tell these three apart, and the last two are ordinary migrations, so the copy was rejected.

**Attempt in format 4.** A random part in each table's ID makes the script pass, and fails all 100 seeds of `TestIdenticalMigrationsCountOnce`. No rule for IDs can pass both: until the rename,
a node has the same history in either case. Separate IDs would need replay to join the rows of two tables, and to part them again when a rename arrives.

**Translating IDs in rows** was worked through, and not built. It cannot happen where a commit is written, for the reason above. A rename could carry its table's rows, to apply only if it loses; but the node's later writes
still name the shared table, and every rename would copy its table. So it must happen where commits are applied, as follows. If both nodes inserted one key, that also means dividing a record.

**Next.** Replay can tell them apart, but would have to divide the stored rows by the creation that their author had seen. A version does not record that, and the rename that loses can change with
each late commit. Every operation would have to name the creation, and keep that through collection and state sync. It was not built.

**Mitigation.** The conflict of the second rename says that the table or column has the rows of several nodes, and names up to 1,000 that the losing rename's node wrote (`TestConflictOfASharedTemporaryNameListsTheRowsOfTheLosingMigration`).
Listing it scans the table.

**Test.** `shared_temporary_name_merges_tables.py`, expected to fail.
