# `repair` kept the wrong state of node-local rows

**Found by** the operations tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the clock was set back, `repair` undid an update, returned a deleted row and dropped a new one. | It takes a row's state with the highest clock, and a transaction without a commit does not store the node's clock. | Each write gets a clock above that of the row or its deletion marker. | `TestRepairOrdersLocalRowsWhateverTheClockHasDone` |
| After a rollback of the write-ahead log, new rows took the keys of discarded ones, and `repair` kept only the new. | The node served once peers had returned its commits, but no peer returns local rows. | Node-local tables take no writes until `repair`. | `TestLocalTablesTakeNoWritesUntilARolledBackLogIsRepaired` |

**Rejected.** A stored counter would not order the rows that earlier releases wrote, and a rollback discards it too.

**Cost.** That refusal, and one lookup of the marker for each insert into a node-local table.

**Not fixable.** If a damaged block held a row's last state and an older file holds an earlier one, nothing readable tells that row from an unchanged one. The report names the table.
