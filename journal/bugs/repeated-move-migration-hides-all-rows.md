# A migration that emptied the old table hid every copied row

The core tester, a model, found it on running nodes, in an unreleased fix. Two nodes ran `CREATE`, `INSERT ... SELECT`, `DELETE` and `DROP`, and the
new table was empty. With one copy the bug was older than that fix.

**Cause.** The migration's own `DELETE` counted as a deletion that the other node's copy had not seen.

**Fix.** No copy of a row is hidden if one of them precedes a deletion of the original in its epoch, or lies in a run that had seen that deletion.
Comparing the two clocks was rejected: a deletion marker has none, so the result would depend on collection.

**Test.** `internal/testing/sim/testdata/copy_migrations`.

A second tester found that rows still vanished if the other node's `CREATE` fell between the copy and the `DELETE`, or a branch deleted them. So a run that
had seen the deletion now covers every copy since the first of the overlapping creations.

**Cost.** A stale copy is shown, beside the old table's conflict, if the runs [overlap](overlapping-copy-migrations-show-deleted-row.md), or if its own
migration deletes the original.
