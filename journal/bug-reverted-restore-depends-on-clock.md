# The revert of a restore depends on a clock (open)

The [simulator](simulator.md) found it, and it repeated on running nodes. A third node edits the cell that a `restore` keeps, and the restore has not seen that. If the edit is newer than the restore, the revert keeps the row.
If it is older, the revert deletes the row, and a `delete` conflict holds the edit. Nodes agree, and no value is lost.

The revert tells what its target had seen by clocks. An exact answer needs the target's ancestry; no fix was attempted. `reverted_restore_depends_on_clock.py` in `test/knownbugs` shows it.
