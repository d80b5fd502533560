# Concurrent guarded inserts both passed

**Found by** a model that measured a limit of the manual.

**Symptom.** Six connections ran `INSERT ... WHERE NOT EXISTS` for 200 references, and stored 765 rows. With `MAX(number) + 1`, 1,200 rows got 265 numbers. InnoDB repeats none.

**Cause.** The reads of a write took no lock, and a commit validates only written rows.

**Fix.** An `INSERT`, its functions and its `BEFORE` triggers lock what they read of the inserted table. The lock is shared, as in InnoDB, and exclusive once the statement has restarted, so that a race ends.
The first version was always exclusive, and a tester, a model, saw transactions that copy two template rows deadlock in 5 of 32 runs.

**Rejected.** Locks in `AFTER` triggers: two inserts that then sum their table would each wait for the other's row.

**Test.** `guarded_insert_test.go` in internal/sql/engine.

**Cost.** Racing inserts run in turn, or get error 1213 if their transactions hold earlier locks, and a copy within one table blocks the writers of its source until the commit.

**Later.** [Locks on all inputs of a write](guards-on-another-table-both-pass.md) replaced this rule, also in `AFTER` triggers.
