# A sync inside a copy migration returned a deleted row

The core tester, a model, found it on running nodes. Both nodes copied a table, synced, and then dropped it. The stale copy of a deleted row was shown, and no conflict listed it.

**Cause.** The rule guessed the copies from the clocks of `CREATE` and `DROP`, and the missed deletions from what the drops had seen. Here both drops had seen the deletion.

**Fix.** The writers record both facts, as marks of the presence. `INSERT ... SELECT` marks a row whose key comes unchanged from an older table with most of the same columns. A
deletion there marks each table in which its author has a copy of the row. Once the old table is dropped, a row that only marked inserts wrote is suppressed if its original
has a deletion without that mark.

Two nodes can each copy a part and then empty the old table, so that each deletes rows of which it has no copy. A deletion therefore also marks the tables that a migration can be filling,
and such a deletion hides nothing if another one followed a copy. Recording what `CREATE TABLE` had seen was rejected: it misses a deletion by a node that never runs the migration.
A merge keeps the marks of its branch's deletions, and adds those for the node's copies in tables that the branch did not create. The rule by clocks [is gone](unrelated-drop-hides-new-table-rows.md).

**Test.** `TestCopyMigrationOrders`, and `internal/testing/sim/testdata/marked_copies`.

**Cost.** It is part of format and semantics version 3. A mark takes 8 bytes, and the first of a version 2 more. A deletion reads one row in each newer table that holds copies under the same type of key. The drop, and a copy or
deletion that arrives after it, scan the old table once more. In single runs on a busy machine, copying 524,288 rows took 10.7 s of CPU
time instead of 7.7 s, deleting half of the originals 3.8 s instead of 3.5 s, and the drop 1.3 s instead of 0.9 s.

A reviewer, a model, who did not write the change, confirmed the reference's new rule, because the old one repeated the guess from clocks; the new one trusts the
writers' marks, but `TestCopyMigrationOrders` states its expected rows without them.
