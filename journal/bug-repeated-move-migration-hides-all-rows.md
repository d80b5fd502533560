# A migration that emptied the old table hid every copied row

The core tester, a model, found it on running nodes, in a fix of this round. Two nodes ran `CREATE`, `INSERT ... SELECT`, `DELETE` and `DROP`, and the
new table was empty. With one copy the bug was older than that fix.

**Cause.** The migration's own `DELETE` counted as a deletion that the other node's copy had not seen.

**Fix.** No copy of a row is hidden if one of them precedes a deletion of the original in its epoch, or lies in a run that had seen that deletion.
Comparing the two clocks was rejected: a deletion marker has none, so the result would depend on collection.

**Test.** `internal/sim/testdata/copy_migrations`.

**Cost.** A stale copy is shown, beside the old table's conflict, if it was made between the deleting node's `CREATE` and `DROP`, or if its own
migration deletes the original. Rows can still be hidden, in conflicts, if only one node deletes them, and both a schema change or restart on it and
the other node's `CREATE` fall between its copy and its `DELETE`.
