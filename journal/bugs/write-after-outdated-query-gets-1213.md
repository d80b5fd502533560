# A write with a subquery got error 1213 after a query of a busy table

**Found by** the SQL tester, a model, as a cost of [current reads](reads-under-a-lock-use-an-older-snapshot.md).

**Symptom.** A transaction counted one busy table, and then wrote with a subquery on another. It got error 1213 in 234 of 274 runs, and MariaDB in none.

**Cause.** The subquery needs the latest snapshot, and the changed count forbade the move.

**Fix.** Such a write moves the snapshot anyway, and the transaction keeps the one that it left. Each later query, lock, written row and parent is compared between the two, and a difference gives error 1213.
A write's read of rows that a query has read is compared too, and the reads of earlier writes must not have changed.
So the transaction sees and changes exactly what it would have without the move, and only the unlocked reads of its writes are later, as in InnoDB. A revert between the two snapshots counts as unseen.

**Rejected.** Forgetting the changed reads: a later query would mix two snapshots, and an update could overwrite a change that the client had not seen.

**Test.** `left_snapshot_test.go` in internal/sql/engine.

**Cost.** After such a move, each range is read twice more. A second query of the busy table still gets error 1213, where InnoDB repeats the old result.
