# A restored row lacked a value that a migration had copied

Found by the user tester, a model. A patient was deleted. A migration copied a column and dropped the old one. The reverted patient showed
NULL, with no conflict.

**Cause.** The restored value of the dropped column counted as seen by the drop, although its row was deleted then.

**Fix.** If the drop had seen the deletion, the revert or `restore` writes the value as an edit, which a `schema` conflict holds. `history`
no longer calls a value that a row only takes along a conflict. `restore` still omits the cascaded rows of a table that was dropped.

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, last scenario.

**Cost.** Any `DROP COLUMN` between a deletion and its revert now opens a conflict for each row with a value, since a node cannot tell
whether it was copied.
