# A revert kept a `UNIQUE` index over the values that it reset

Found by the rules tester, a model, as a regression of keeping a kept column's constraints. Each older row got a `unique` conflict. If the index had replaced one of its name, the revert was refused.

**Cause.** The index stayed with its column.

**Fix.** Only a kept table keeps its `UNIQUE` indexes, unless a foreign key needs one. An index or foreign key that returns beside a kept one of its name gets a generated name.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** The kept column accepts duplicates.
