# A default that differs between rows gave concurrent rows zero

The fault tester, a model, found it on running nodes. `ADD daily INT NOT NULL DEFAULT (amount * 2)` on an empty table gave a row from an offline node
0, with no conflict.

**Cause.** The statement was refused only if the local table had rows. Replay treated the implicit zero as the value of every older row.

**Fix.** Replay marks a column that was added with such a default or with `AUTO_INCREMENT`. A row without a version of it is in a `schema` conflict
until an `UPDATE` or `keep`. Computing the default on read was rejected: the value would follow later edits of its inputs, and `UUID()` differs
between nodes.

**Test.** `internal/testing/sim/testdata/unfit_values`.

**Cost.** It is part of semantics version 3. Speed was not measured.
