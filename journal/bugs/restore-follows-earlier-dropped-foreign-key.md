# `restore` followed a foreign key that was dropped before the deletion

The core tester, a model, found it on running nodes. A migration pointed a column at another table. Later one transaction deleted a row of each parent.
Restoring the former parent's row brought back an unrelated child, with its parent. It was a regression of [following dropped foreign keys](restore-omits-children-in-dropped-table.md).

**Cause.** Every foreign key that a table ever had was followed.

**Fix.** A foreign key is skipped if every deletion of the row had seen its drop. The log tells that. If `gc` has pruned either commit and the deletion has the
later clock, conflicts hold the rows. Comparing only clocks was rejected: it would omit the children that an offline node's cascade deleted.

**Test.** `internal/testing/sim/testdata/restored_former_children`.

**Cost.** Such a restore can read the headers after the drop. After `gc` it can open a needless conflict. Speed was not measured.
