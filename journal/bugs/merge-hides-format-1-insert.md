# A merge hides a concurrent insert of format 1 (open)

The operator tester, a model, found it. Under format 1, a server inserts a row at the key of a deleted row. An upgraded laptop merges a branch with another row there.
The merge's row is shown, and an `update` conflict holds the server's.

**Cause.** Generations rank before priorities, and format 1 wrote none.

No fix was built. The generation could be derived from the deletion that the insert superseded, but a store that has collected that deletion cannot derive it, so nodes would differ.

`merge_hides_format_1_insert.py` in `test/knownbugs` shows it.
