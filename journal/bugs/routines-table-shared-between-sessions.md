# Sessions shared information_schema.routines

Found by the code reviewer, a model. Root's query listed no procedure if a limited account planned the same table meanwhile.

**Cause.** go-mysql-server stores each statement's procedures in the engine's one table object.

**Fix.** Each statement gets a copy of the table object.

**Test.** `TestSessionsDoNotShareTheRoutinesTable`.

**Cost.** None.
