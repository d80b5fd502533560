# `MODIFY ... UNIQUE` was refused

Found by the clients tester, a model. Sequelize sends it for each unique column.

**Cause.** The library named the index after the column even if that name was taken, and looked for a renamed column too early.

**Fix.** `UNIQUE` becomes an `ADD UNIQUE` after its clause. The first version also moved that of `ADD COLUMN`, which refused `AUTO_INCREMENT UNIQUE`; the SQL tester, a model, found that.

**Test.** `TestChangedColumnCanBeDeclaredUniqueAgain`.

**Cost.** As in MySQL, each such statement adds an index.
