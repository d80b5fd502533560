# A trigger's CALL had the writer's privileges

Found by the access tester, a model. An account without `SELECT` on `patients` got a diagnosis when root fired its trigger, which called its
procedure.

**Cause.** Only `EXECUTE` was checked at the trigger's creation, and the procedure ran as whoever fired it.

**Fix.** A trigger records its definer, whose privileges the procedures, system tables and `SET GLOBAL` under it have. Checking the
procedure's body at creation was rejected, because the procedure can be replaced. A trigger without a definer behaves as before.

**Test.** `TestTriggerCallsProceduresAsItsDefiner`.

**Cost.** A new field of stored objects in format 3. A write fails if its trigger calls a procedure that the definer cannot run.

**Check by a new tester, a model.** An account that could write only a branch replaced a procedure there, and read the node through root's
trigger. A trigger on a branch no longer lends its definer's privileges (`TestTriggerOnBranchLendsNoPrivileges`).
