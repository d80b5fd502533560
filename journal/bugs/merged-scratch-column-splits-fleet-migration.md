# A merged scratch column splits a later migration (partly fixed)

The core tester, a model, found it on running nodes. One `ADD COLUMN` on two nodes gives two columns and a `schema` conflict. Format 2 has it too.

**Cause.** A column's ID counts the earlier holders of its name, and an offline node lacks the merge's.

A branch that recreates a scratch table before its merge, while its node creates the table once, gets two tables for the same reason.

**Fix in format 3.** None. The branch's next `ADD COLUMN` cannot take the ID of its dropped column, and the offline node takes just that one. So the node can agree with only one of them, and without the reservation
[the other bug](scratch-column-duplicates-later-migration.md) returns. Agreeing with both needs a lasting map from the branch's IDs to the node's, applied to every merged row, mark and
schema change. It was not built.

A node could count a reservation only while it has the unrefreshed branch. That was not built either: two synced nodes, which agree now, would split whenever one of them keeps the branch.
In format 2 the script ends with one column, and the offline node's value only in a conflict.

**Attempts in format 4.** Both make the script pass, and fail scenarios of `branch_scratch_objects`.

| Rule | Result |
|---|---|
| A merge reserves no name | The same migration on the branch and its node gives two of each table and column, and four conflicts. |
| The same, and a merge that omits a scratch object refreshes the branch, which discards the object | All three agree, and four of six scenarios pass. In the other two the branch can no longer undo its drop, so those rows are lost. The branch also sees the node's changes unasked. |

A conflict that holds both values is better than either. Refusing the branch's second creation until a refresh would avoid both, but would refuse a migration that works now; it was not built.

**Fix in format 4.** Those attempts took the reservation for a service to the branch alone, which a map of IDs could replace. That was wrong. If the offline node has run the branch's `ADD` and `DROP` too, as steps of one
migration, its next `ADD` takes the second ID. A node without the reservation would take the first, and the offline node's drop would then remove its column. So no map can serve both offline nodes.

They differ in how the branch removed the column. A `DROP` is a step that other nodes can repeat, and reserves the name. A revert says that the step was never made, and now reserves nothing. The script passes, and no scenario changed.

**Open.** The branch itself still holds the reverted column, so its own second `ADD` gets another ID than a node's, until a refresh. Format 3 had that too, except after a merge between the revert and that `ADD`, for a node with the merge;
that one order has become worse. A map of IDs would fix this part. It was designed, and not built: the IDs of indexes, constraints and changes hash the column's, so the merge must plan them again, and the subject of each reference mark hashes the IDs of
its foreign key together with the value. A mark that the map missed would give a child another parent without a conflict, where today both values are in one.

Turning the second `ADD` into a restore of the reverted column was then run as SQL statements, beside an offline `ADD x INT`:

| The reverted `ADD` | Result |
|---|---|
| `x INT`, without values | One column with both values, and no conflict |
| `x TINYINT DEFAULT 5`, restored and modified to `INT` | One column and a `schema` conflict, but an unwritten row shows 5, which neither final definition has |

So it is right only for an equal definition, and a migration is usually reverted to change it. Its indexes and constraints would still get second IDs. It was not built.

**Test.** The last two scenarios of `branch_scratch_objects`; `branch_repeats_reverted_migration.py`, expected to fail.
