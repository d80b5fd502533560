# `TRUNCATE` on a scoped laptop empties a shared table

**Found by** a tester, a model. A scoped node may only insert into a `shared` table, but its `TRUNCATE` deleted every row, on all nodes.

**Cause.** The rule was checked where a statement writes a row. `TRUNCATE` deletes from the store directly.

**Fix.** Both call `checkRowsChangeable`. Reverts and resolutions on a scoped node still do not; the check of what a scoped member sends must cover them.

**Test.** `truncate_on_scoped_laptop_empties_shared_table.py`.
