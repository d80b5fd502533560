# A second rollback of the log was masked by the first

The second operator tester, a model, found this by reading. A node refuses SQL while a rollback keeps its own commits out of its store, but it
looked only at the first such finding. Once peers had returned those commits, a second damaged log could remove unsent ones and the node still answered.

It now checks every finding. `TestSecondRollbackRefusesSQLToo` in `test/e2e` shows it. The fix has no cost.
