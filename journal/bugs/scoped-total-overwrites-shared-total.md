# A scoped node stores its scope's total for all nodes

**Found by** a reviewer, a model. A trigger's `COUNT(*)` on a laptop replaced a shared total, and `DELETE ... WHERE relative_id NOT IN (SELECT id FROM patients)` removed valid rows.

**Cause.** A scoped node checked the rows that a statement writes, but not those that it reads.

**Fix.** It records the partial tables below an aggregate, subquery, outer join or `EXCEPT`, and whether each scan of one finds all that a full node would. A write after an incomplete scan is refused, unless its table is partial and the scan follows owner keys.

**Rejected.** Refusing every write after a read of a partial table would stop a trigger that lowers a shared stock for each prescription.

**Failed attempt.** The first version refused a prescription whose trigger summed one patient's doses through another index, an audit row after a count that only the client got, and every variable after one held a total. The laptops tester, a model, found these. A total whose query names one owner now passes, a returned result is ignored, and variables are traced by name, also through calls.

**Second fix.** Variables were found in the plan, which misses `EXECUTE ... USING`, a variable that the analyzer has folded into a condition, and a trigger's `SET NEW.total = @n`. A `CALL`'s argument that ran as a query of its own was missed too. The session now records each read and each assignment
of a variable, so a total follows its value, and into partial tables too. An aggregate passed if it read the owner key at all, as `COUNT(DISTINCT patient)` does. It must now group by an owner key or a unique key, or equate one with
values from outside its query. `ORDER BY ... LIMIT` counts as an aggregate, except in an `UPDATE` or `DELETE` itself; the applications tester, a model, found that shape. That tester also found a count for each patient refused
because a join's projection passed on a reference to an outside patient; only an expression that uses the column counts now.

**Cost.** `SET @id = (SELECT MAX(id) + 1 FROM visits)` makes a later write with `@id` fail, as the subquery in that write did already.

**Not fixable.** A client that reads a count and sends `UPDATE totals SET n = 1` sends the bytes of a client that sets 1 for another reason, possibly on another connection. Only refusing the query or every such write would stop it.

That rule first compared only column names, and accepted the first column of a unique key. A tester of the fix, a model, stored a scope's count in a shared table with `drugs.id = 5`. It now follows each column to its table,
also through views, and needs the whole key.

**Third fix.** `LAST_INSERT_ID(COUNT(*))` and `FOUND_ROWS()` passed a total on like a variable, and are now traced like one. A `LIMIT` in the ascending order of a bounded index range looked like one without `ORDER BY`, because the
index had replaced the sort. The binder now marks each table below an `ORDER BY`, before any rule can remove that. Counting the tables of a subquery in the select list too refused an unordered `LIMIT`, and was undone.

**Fourth fix.** The laptops tester, a model, stored a partial count with a cursor loop, with `ROW_COUNT()` after a copy to a local table, and with `FOUND_ROWS()` after a query for an outside owner or key. A cursor's scan was not traced,
and `FOUND_ROWS()` exempted each owner range and unique key without looking it up. All three now use the aggregates' test of a key range. `SHOW`, `SET` and a routine's expressions no longer clear the mark of `FOUND_ROWS()`.
A fetched row is one that a full node has too, so a partial cursor counts as a total only from its end, or from a variable computed while it is open. Counting it from `OPEN`, or in the triggers that the loop fires, was rejected:
that refuses a loop that lowers a shared stock or whose rows are audited. `ROW_COUNT()` after a write to a replicated table stays usable, since that many rows change on all nodes.
It costs a scoped node's query one more lookup for each owner or unique key. A routine's own write to a shared table after such a loop is refused even if it uses no variable, as after `SELECT COUNT(*) INTO`.

**Fifth fix.** A cursor's count reached a shared table through a scoped row's trigger or a function that writes, and so did `COUNT(*)` over a temporary copy of the scope's rows. A local variable now holds a total if it keeps its
value across a `FETCH` of a partial cursor, or is computed from such a variable or under a condition on one. The triggers and functions of a statement that reads it cannot write a shared table. A flag that a loop sets to a constant
counts only after the cursor's end, or `IF NOT is_done` would refuse each loop. A private table that an incomplete scan or such a loop fills is a partial copy: its rows are usable, but an aggregate, subquery or cursor over it is traced
for shared tables. Marking each read of a copy was rejected, since that refuses the stock trigger of a write from a work list.

The first version refused each prescription whose trigger missed a key in a node-local queue that the session had filled. The lookup of one owner or key in a copy now marks only the variables that receive it.

It costs two refusals, if a trigger writes a shared table: of an insert whose key is a counter of a partial cursor's loop, and of a routine that loops over a partial copy by `MIN` instead of a cursor.

**Sixth fix.** The operator tester, a model, found four more routes.

| Route | Fix |
|---|---|
| One table of a cursor's join named a held owner, and exempted all. | Each partial table needs a fixed owner key or unique key, or a join by one to such a table. That now also applies to an aggregate. The first attempt missed the keys of index lookups, and refused valid joins. |
| The first row of an ordered cursor | It is a total if no loop fetches the cursor, or once that is closed before its end. |
| A `SELECT ... INTO` without a row left a default. | It counts as a cursor's end. After the lookup of a unique key, also in a subquery, only the variables' values are marked. |
| `ROW_COUNT()` after a joined `UPDATE` or `DELETE` of a private table | It is traced as after an insert. |

**Seventh fix.** The laptops tester, a model, found three more routes, and six refusals of daily work that the last two fixes had added.

| Find | Fix |
|---|---|
| A joined `DELETE` from a temporary table, an upsert into one, or a missed key's variable stored there | Each counts as a stored total. |
| A `SELECT ... INTO` by owner or key missed through another index, and refused an audited write. | It counts as the lookup of a key. |
| A copy of one held owner's rows through another index counted as partial. | It gets the cursors' exemption. |
| A missed search and an append to a node-local table disabled audited writes on the connection. | Only the search's variables carry its miss to a private table, and a plain insert does not read its target. |
| So did a queue that is numbered by `MAX(position) + 1`. | An insert that reads its own target only adds to that copy. |
| An `OUT` argument kept the mark of an earlier call. | An argument is read when it is evaluated, not when the `CALL` is planned. |
| `WHILE EXISTS (SELECT 1 FROM work)` refused its first row. | That test is exact while the copy has a row. |

Still refused since those fixes, if a trigger writes a shared table: a count of a copy whose owner comes from a subquery or join through another index, a row with a value from a missed key, and a loop with a bound on its count or a saved flag.
`copy_by_subquery_refuses_audited_prescription.py` and `batch_limit_refuses_audited_prescription.py` show two of them.

**Eighth fix.** The seventh left a joined `UPDATE` and node-local tables untraced, and one mark still covered all private tables of a session. These rules replace its exemptions, and pass its tests:

- Each private table has its own origin, as a variable has. A write stores the statement's inputs, a scan reads them, and `TRUNCATE` or `DROP` of a temporary table clears them.
- A total from a private table outlasts its statement only if a variable or condition can receive it.
- An `UPDATE`, `DELETE` or upsert that reads partial rows marks its target. That refuses the reader's own shared writes, but not those of its triggers.
- A routine's `EXISTS` over a partial copy counts like a cursor's end. It no longer refuses the shared write of a trigger in its branch.

A first attempt took an owner that a subquery chooses for a constant, and accepted the miss of an outside patient. Of the tester's 253 probes, 8 still write another shared value than the server, and 13 did after the seventh fix.
Two are the open routes below. There was no time for `ROW_COUNT()` after a miss, `LAST_INSERT_ID()` of a local copy, or four shapes that read a copy by one key or by a column named like a key.

**Open.** `IF NOT EXISTS` on a unique key that only another scope has can guard a shared write (`test/knownbugs/testdata/open/scoped_totals`). Passing the mark through that condition would refuse a routine that looks up a chart number,
inserts the new patient and a prescription, and lowers the stock. To the laptop, a new key and an outside one are the same. `TestWriteThatDependsOnlyOnTheScopeGivesFullNodesResult` has that routine.
A loop that stops early in an ordered cursor can also write a shared table before it stops, since it is then a loop that may yet read all rows.

**Not fixable either.** `SET total = 0` and then `total = total + 1` for each fetched row are the writes of a loop that restocks. A node-local table that another connection has filled is that node's own data:
the same statement on a full node reads other rows, so it has no result to agree with. `local_copy_counted_by_next_connection_overwrites_shared_total.py` shows the effect.

The other open routes and refusals have these scripts in `open/scoped_totals`. Each fails on running nodes and passes its control. There was no time to attempt a fix, and the causes come from reading the code.

| Script | Found by | Cause |
|---|---|---|
| `row_count_after_missed_key_overwrites_shared_total.py` | The laptops tester | A miss marks the variables and `FOUND_ROWS()`, but not `ROW_COUNT()`. |
| `insert_id_of_local_copy_overwrites_shared_total.py` | The same | The generated keys of a partial copy are not traced. |
| `self_join_of_copy_overwrites_shared_total.py` | The same | `selectsCopyByOwner` accepts the key of one alias for all. |
| `absent_key_of_copy_guards_shared_write.py` | The same | A missed key of a copy marks no condition, as for a replicated table. |
| `copy_column_named_like_key_overwrites_shared_total.py` | The same | The columns of a copy are matched by name. |
| `copy_of_outer_join_overwrites_shared_total.py` | A tester of the seventh fix, a model | An equality in the `ON` of an outer join counts as a filter of its left table. |
| `staged_handler_flag_overwrites_shared_total.py` | The same | A miss reaches a private table only through the search's own variables, not those of its handler. |
| `copy_of_filtered_temporary_table_overwrites_shared_total.py` | The last tester, a model | After a joined `DELETE` or `UPDATE` of a temporary table, `recordPrivateTableRead` adds `partialUpdate` only to `unknown`, which `recordPrivateTableWrite` does not pass to a second table. |
| `cursor_increments_overwrite_shared_total.py` | A reviewer, a model | The reset and increments above |
| `copy_by_join_refuses_audited_prescription.py` | The laptops tester | An owner that a join fixes does not exempt a scan of another index. |
| `missed_key_default_refuses_audited_prescription.py` | The same | A key that no node has looks like one of another scope. |
| `saved_flag_refuses_audited_prescription.py` | The same | A flag that is restored from a variable counts as computed in the loop. |

That tester's `first_row_of_sorted_copy_overwrites_shared_total.py` and `summary_row_of_copy_overwrites_shared_total.py` fail with the seventh fix and pass with the eighth.

An `UPDATE` that changes no row because of a total is not refused; it commits nothing.

**Test.** `TestWriteThatDependsOnOutsideRowsIsRefused`, `TestWriteThatDependsOnlyOnTheScopeGivesFullNodesResult`, `count_of_temporary_copy_overwrites_shared_total.py`, `cursor_count_reaches_shared_table_through_trigger.py`,
`cursor_of_join_with_one_owner_overwrites_shared_total.py`, `first_row_of_ordered_cursor_overwrites_shared_maximum.py`, `select_into_of_outside_row_overwrites_shared_value.py`,
`staged_*.py`, `missed_key_reaches_shared_table_through_temporary_table.py`, and the scripts that import `audited_prescriptions`.
