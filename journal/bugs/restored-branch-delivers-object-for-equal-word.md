# A word in a restored branch's view delivered a dropped column or table

**Found by** the testers of merges and of policies, both models. A dropped `NOT NULL` column returned on every node, so inserts failed. A dropped table returned with its rows.

**Cause.** [A fix](faults-in-the-fixes-of-restores.md) guessed from the text of a view, trigger or routine which omitted objects it needs.

| Failed attempt | Counterexample | Script in `fixed` |
|---|---|---|
| Each word is a reference. | `SELECT name, 1 AS score FROM patients` returned the table `name` and the column `score`. | `restored_branch_alias_delivers_dropped_column.py` |
| A column counts if its qualifier means one table. | `SELECT score FROM (SELECT COUNT(*) AS score FROM patients p) p` returned `patients.score`. | `restored_branch_derived_table_delivers_dropped_column.py` |
| A table counts where the grammar expects one. | A second CTE with a column list, or a procedure's temporary table, returned the dropped table of its name. The tables of `UPDATE IGNORE`, `TRUNCATE` and `INSERT` without `INTO` were missed. | `restored_branch_local_name_delivers_dropped_table.py` |

**Fix.** Both fixes are undone: no name in a text is a reference. A table and its triggers still bring each other, by their IDs.

**Open.** A view, trigger or routine arrives without an omitted table, column, view or routine that only its text names. Its use then fails with an error, as does a write that fires such a trigger (`open/restored_branches`).
Resolving a view's names needs the binder, which the schema package cannot import; there was no time for that. Whether a routine's name means a temporary table is known only when it runs.
