# A backfill that assigned the default competed with nothing

The migrations and identity testers, both models, found it. Two nodes added `is_active` and filled it from a status that differed, and the stale 1 was shown without a conflict. Under `sum`, one backfill on two nodes doubled each value.

**Cause.** An assignment of the shown value wrote no version, and under `sum` each node's first value was a difference from the default.

**Fix.** `traceBackfills` finds the added columns that an `UPDATE` derives from the row, or assigns alone. A row without a version of one gets a plain version, even of the default.

**Rejected.** Counting every assignment: an ORM that saves a whole row would overwrite a concurrent edit with the unchanged default. So a backfill by such saves is still not seen, nor one whose `WHERE` omits the row.

**Regression.** The first version took any expression with an input for derived. The core tester, a model, showed that Django's `bulk_update`, whose `CASE` compares the key, and user variables then erased a concurrent edit
and lost a difference. Keys, variables and lists no longer count. Nor does a constant, unless the condition reads the row: a late `SET c = default` hid a user's edit.
That fix also ignored a key in the condition, and its test was changed to match. A reviewer, a model, showed that this missed a migration that loops over rows, so a key counts there again.
Another tester, a model, then showed that `SET phone = '555', allergy = NULL WHERE id = 1` on two added columns hid a concurrent allergy. A key now counts only for a sole assignment.

**Further shapes.** Testers, all models, then found a lost backfill through a stored function, and from part of a composite `UNIQUE` key. A loop that fills several columns by key was lost too, and a save
by key and a soft-delete filter hid an edit. A key now only selects if the condition reads all of it, and then makes any filter beside it irrelevant. No shape tells the loop from a save, so a recorded fact does:
the connection has added a column to the table. Counting every assignment of that connection was rejected, because a console user who adds a column and then saves a row would hide concurrent edits.
A loop that runs on another connection than its `ALTER TABLE` is still a save: its statements and its connection equal an application's.

The applications tester, a model, found that two recounts of a `sum` column through a connection pool passed for one backfill, and counted once. Such a value is now computed, so two conflict.
Treating it as a difference, as format 4 did, would double a backfill that two busy servers run. The first version exempted the connection that had added the column. A reviewer, a model, showed that two migrations which each count their own new row
then count once, so they conflict too. Two counts of rows that were written before both nodes last started, or that a sync had brought, were still one value.
No node can know which rows another has counted, so now every total conflicts with an equal one, and the record of written tables is gone. A row whose total equals the default is exempt.

**Regressions of that fix.** A further tester, a model, found two. A range of keys counted as naming one row, so a batched backfill lost again; only an equality does now. Any stored function counted as a read, so a save through
a formatting function erased an edit under `latest`; now the function must have read a table. The tester also showed that the guard of a resumable backfill, `AND flag = 0`, passed for an optimistic lock, which lost the backfill or doubled a `sum`.
The first fix exempted every statement that names several rows, and the last tester, a model, showed that a joined compare-and-set then lost a decrement. The second also required a value that is derived from stored data, and a row that had the default. The tester of clients, a model,
lost a decrement through that: `SET free_beds = capacity - 1 WHERE id IN (1, 2) AND free_beds = 10` has the very shape of a guarded backfill. So the exemption is gone. Such a statement is both, and two equal results conflict, as in format 4. `SET x = IF(..., 1, x)` is no backfill, since it says to leave the cell.

**Upserts.** `INSERT ... SELECT ... ON DUPLICATE KEY UPDATE` lost the default, and doubled a `sum`. It is now a backfill if it selects from a stored table and updates only added columns. An upsert of listed values is how applications save.
The tester of locks, a model, still doubled a sum through `COALESCE(VALUES(x), 0)`, a view or a guard, and lost a recount that went through a staging table, since the rule looked for aggregates in the statement.
Now only a value from the row itself counts once under `sum`, and every other pair conflicts.
That made two increments conflict whose select list added to the stored total, as the tester of grants, a model, showed. A select list that names the column now makes the upsert a difference.
The first version matched the name in any table, and a second reader, a model, doubled a sum from a staging table with that column.

**Open.** The loop on another connection (`loop_on_other_connection_loses_to_stale_value.py`). It sends `SELECT`, then `UPDATE ... SET a = 0, b = 1 WHERE id = 1`, exactly as an application that saves a change of `b`. For the application, a write of `a` would hide a colleague's edit,
which testers reported twice. Three facts were considered in place of the connection: that the process added the column, that no peer has confirmed the `ALTER TABLE`, and that the statement changes nothing.
The first makes every save on a server a write until it restarts, the second misses a connected server, and the third misses the example.

**Open.** A backfill whose condition reads a unique key and the filled number conflicts with its equal on another node (`guarded_batch_on_two_nodes_opens_conflicts.py`). Format 4 opens the same conflicts, and
`WHERE flag = 0` alone opens none in either. The two exemptions above are the failed attempts: each lost a decrement.

**Cost.** A backfill writes the rows that keep the default too, and conflicts with their concurrent deletion. Two nodes that fill a `sum` column from equal rows of another table get a conflict in each row that changes; a bulk `keep` closes them.

**Test.** `testdata/backfills`.
