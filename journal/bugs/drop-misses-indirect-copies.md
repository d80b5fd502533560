# A drop lost the writes that an indirect copy had missed

A tester, a model, found four shapes in which an edit between a migration's copy and its drop was in no table and no conflict: a filtered copy into an older table, a copy through a
temporary table, an edit in the copy's own transaction, and a `TRUNCATE` before the drop. An application's copy with converted values was known to be a fifth.

**Cause.** [The first fix](drop-hides-writes-that-its-copy-missed.md) recorded only statements that look like a migration, and compared only the rows' present versions.

**Fix.** Each of these facts is now recorded when it happens.

| Fact | Use |
|---|---|
| A statement writes values of another table. Only a lookup of a few columns for a table with other keys is exempt. | The age of the target no longer matters. |
| A temporary table holds columns that were read at a snapshot. | A statement that reads it copies those columns, as of that snapshot. |
| A connection has queried columns at a snapshot, and then gives an empty, newer table or column its first values. | Its own drop covers only that snapshot. So does any drop, once it has filled most rows. |
| A transaction changes a row after it has copied the table. | Its own commit is compared by value. |
| A statement clears a whole table or column. | The drop compares the rows as they were before, and writes each missed value again, so that a conflict holds it. |

**Rejected.**

| Rule | Counterexample |
|---|---|
| A drop covers only what preceded the newest table or column. | A plain `DROP` on a busy server, and each table of a dump's reload, would list every write since. |
| A newer table with the same keys is a copy. | Any two tables of a dump with the keys 1 to n. Its connection reads nothing, which the recorded fact shows. |
| Any query followed by a write is a copy, for any later drop. | An ORM reads whole rows. The first values of each new column would make every older column a source for good. |
| List each cleared write after the first snapshot. | A staging table that is filled, copied and truncated daily. A cleared write counts as read if the run that wrote its row's copy, or else the last run, had read it. So does an edit that a later batch has converted, which the applications tester, a model, had seen listed. |
| A run has read what its commit's parents include. | A transaction's parents are later than its snapshot, and so are those of a branch's merge. Each run records the heads that it read. |
| Leave a missed write out of the coverage, as without a clearing. | A coverage is a prefix of each epoch, so a later `TRUNCATE` listed every row. |

Two more testers, both models, found that the first rule for clearings had traded needless conflicts for silent losses. Each has a script.

| Fault | Rule now |
|---|---|
| An offline `SET c = NULL` of all rows, or an application's reload, counted as a step of the migration. | A step is of the node of the copy or the drop, has seen the copy, and no new value of its node follows it. |
| A commit that deleted one row and inserted another into the target had moved it. | The keys must be equal; without common keys, the commit must have run the copy. |
| Any later write of the copy's cell, and any later batch, counted as having read a cleared write. | Only a run's recorded snapshot counts and, for a row without a copy, only that of a run without a condition. |
| Two nodes cleared, or `gc` ran before the drop. | Each clearing is undone. Without the prior values, each row of the last clearing is listed. |
| An application's deletion was one of the batches that empty the table. | Beside batches, a deletion of one row is listed. |
| An ORM's conversion counted only for a drop by its own connection, since it reads whole rows. | It counts for each column while the log retains it, although that lists the later edits of an unrelated one. |
| A copy of no row made a commit each time. | These settings only accompany a commit. |

**Cost.** A repeated copy adds a setting of about 100 bytes to its commit. So does each clearing. The drop of a staging table lists the rows that a filtered copy left out. A query updates one map entry for each scan. More
drops list rows: after a recurring `INSERT ... SELECT` of the dropped column that scans its table, or after a connection has queried it and filled something newer. A branch that clears and drops lists all cleared rows if one write was missed.

[Copies by several connections](drop-misses-copies-by-several-connections.md) and [deletions beside the migration's](drop-takes-users-deletion-for-migrations.md) followed.

**Tests.** `TestDropListsTheEditThatAnyCopyMissed`, `TestDropListsTheEditThatFollowsTheCopyInItsTransaction`, `TestClearingHidesNoMissedInsertOrDeletion`, `TestApplicationsClearingIsAMissedWrite`, `TestDropAfterOrdinaryWorkOpensNoConflict`, and six more migrations in `TestRandomMigrations`.
