# A drop lost the edits that a client's converted copy had missed (partly fixed)

A tester, a model, found it on running nodes. A client read a table and wrote converted rows. If it used two connections, a target with rows, or filled at most half of the rows, a later edit was in no table and no conflict.

**Cause.** Only [one connection's](drop-misses-indirect-copies.md) queries and first writes to an empty target were related, and other connections learned of that only above half of the rows.

**Fix.** The connections of a process share these facts.

| Fact | Use |
|---|---|
| The first query of each table after each schema change, and its last scan. Lookups by equality do not count. | They are the sources of a new table or column whose writer has read no table of a similar size itself, once it has half as many rows. Several writers count together until the source is scanned again. |
| A connection has scanned a table, and has then written rows of another. | Its own drop covers only that scan, apart from [its own later writes](drop-loses-write-after-further-migration-step.md). |
| A connection has written most rows of a new table or column after a query. | Any drop on the node covers only that query. |

**Rejected.**

| Rule | Counterexample |
|---|---|
| A drop covers only the earliest read of the node that any write has followed. | An application lists doses, inserts a visit and edits a dose. Each `RemoveField` then lists every row that was written since the process started. |
| The same with the latest read | The application reads the row again after its edit, which hides it. |
| Each scan of the node is a source of each new table. | A dump reads all tables. Its reload fills one and drops the next, which listed the edits since the dump. A table with the name or the column names of an older one now takes only that as its source. |
| A deleted row can be older than the target. | In a new database, each table's first insert follows a scan of an empty one, whose drop then listed all its rows. The row's history now decides. |
| A scan stays a source after its connection has written the table. | A script that checks a table, inserts elsewhere, and then edits and drops the table, listed its own edit. |

A tester, a model, then found these faults of the first version. Each has a script.

| Fault | Rule now |
|---|---|
| Any drop on the node counted a scan that writes of half as many rows had followed, so a worker that read the clinics and inserted sessions made later edits conflicts. | Undone: only that connection's own drop counts it. |
| Any write of the scanned table, or a backup of it, voided the scan. | Only a copy before the scan has fed a write does. |
| A writer's scan of a lookup table excluded the other connections' queries, and its own reads by key did not. | Any read of a table with over half as many rows excludes them. |

**Cost.** Each query that is no lookup takes a mutex of the node, and each written row visits each table that its connection has scanned; speed was not measured. More drops list rows: an import into a new table
makes each scanned table of under twice its size a source until `gc` prunes that commit.

**One row for each.** The undone rule returned in a narrower form, for a script that copies a table and exits before an operator drops it. The connection must have written exactly as many rows of one table as it had scanned, and
only the drop of the whole table or database counts that. A further row or a repeated scan of the connection withdraws it, and so does a table that has doubled or halved. A job that writes one row for each of a table's, such as an invoice,
is no copy, and that table's drop now lists the later edits needlessly. The node cannot tell the two apart, so it fails closed.

A tester, a model, showed that the counts are equal after each read of a one-row table that one write follows (`read_of_settings_row_makes_drop_list_edits.py`, open). Requiring two rows was tried and undone: the case
"table of one row" of the first test below then lost its edit without a conflict. Letting a later `INSERT ... SELECT` withdraw the scan was rejected without a trial, because a backup before the drop has the same statements.

**Open.** In the other cases with a target that had rows, the node sees what it sees of an application: a scan, inserts into a table in use, an edit and a drop. The written values can be any function of the read ones.
`column_drop_loses_edit_after_copy_into_table_with_rows.py` has the statements of the case "unrelated inserts" of the second test below, which must list nothing. `drop_loses_edit_after_two_connections_extend_table.py` has those of a report beside
an application, for which the first two rejected rules failed. So it is for a copy that reads in pages, or filters rows. All facts but the first are only
in memory, because storing them would add a setting to an application's ordinary commits; a restart or a drop on another node loses them.

**Tests.** `TestDropListsTheEditThatACopyBySeveralConnectionsMissed`, `TestDropAfterOrdinaryWorkOfSeveralConnectionsOpensNoConflict`.
