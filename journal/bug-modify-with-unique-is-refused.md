# `MODIFY ... UNIQUE` was refused

Found by the clients tester, a model. Sequelize sends it for each unique column.

**Cause.** The library named the index after the column even if that name was taken, and looked for a renamed column too early.

**Fix.** `UNIQUE` becomes an `ADD UNIQUE` at the end of the statement.

**Test.** `TestChangedColumnCanBeDeclaredUniqueAgain`.

**Cost.** As in MySQL, each such statement adds an index.
