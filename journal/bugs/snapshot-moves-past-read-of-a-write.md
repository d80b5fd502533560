# A payment was recorded twice after the snapshot moved

**Found by** two testers, both models; the console tester's four shapes followed a first fix. Format 4 had none.

**Symptom.** Two transactions copied an unpaid item to a ledger, and then marked or deleted it. Both committed. Under load, 40 items gave up to 130 payments.

**Cause.** The snapshot could move past a change of rows that an earlier write had read. The transaction's first half then preceded the other's commit, and its second half followed it.

**Failed attempt.** Failing each later change, lock or search of those rows. It missed a cascade, an ignored duplicate, an `INSERT ... SELECT` that selects nothing, and an insert that preceded the move.
A list of such statements cannot be complete: an `INSERT ... SELECT` that finds nothing left to record reads exactly like a second harmless lookup.

**Fix.** The snapshot never moves past such a change. A later statement that reads that table again stays on the snapshot, as if the table's writers had waited for InnoDB's shared locks.
That exemption ends at a new lock on existing rows, and does not cover a table that the transaction writes. Any other outdated read gets error 1213.

**Rejected.** Shared locks on every read of a write: a copy in a transaction would stop all writers of its source, and sync takes no locks.

**Test.** `TestInterleavedPaymentsPayOnce` (random schedules, also on MariaDB), `TestConcurrentTransactionsPayOnce`, `TestLockEndsTheRepetitionOfAnOutdatedRead`, `TestWriteThatFindsNoRowFailsInAnOutdatedRead`, and the scripts `outdated_*.py`.

**Cost.** A transaction whose writes look up a busy table gets error 1213 if it then needs a newer row of another, or locks an existing row and looks it up again. `READ COMMITTED` avoids that.
Beside one steady writer, 50 inserts with a lookup trigger failed in 0 of 53 runs. An exemption for only the same keys failed 66 of 80.
