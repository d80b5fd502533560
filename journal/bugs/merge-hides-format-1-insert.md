# A merge hides a concurrent insert of format 1 (open)

The operator tester, a model, found it. Under format 1, a server inserts a row at the key of a deleted row. An upgraded laptop merges a branch with another row there.
The merge's row is shown, and an `update` conflict holds the server's.

**Cause.** Generations rank before priorities, and format 1 wrote none.

**Failed attempts.** The generation could be derived from the deletion that the insert superseded, but a store that has collected that deletion cannot derive it, so nodes would differ.
The author still has its unsent commit, so it could write such a row again at its upgrade, as the next generation. That commit was made with SQL on running nodes, and the server's row was then shown.
But the insert of format 1 names the old generation: its revert succeeded and left the row shown, without a conflict.

`merge_hides_format_1_insert.py` in `test/knownbugs` shows it.
