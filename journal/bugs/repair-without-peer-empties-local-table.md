# `repair` without a peer emptied a node-local table

**Found by** the operations tester, a model. One sector of another table was damaged, after `gc`. `repair` printed "No unsent edit is lost.", and the undamaged node-local table was empty after the next sync.

**Cause.** The rows were copied for each table in the replacement's catalog, which lacks a table whose creation only peers hold.

**Fix.** `repair` finds node-local rows in the files. If the replacement lacks their table, it changes nothing and asks for `--peer`. With `--offline` it names the table as lost.

**Cost.** That refusal, and one more scan of the damaged files.

**Test.** `TestRepairRefusesToOmitLocalRowsWhoseTableItLacks`.
