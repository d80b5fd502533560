# The stored objects of a branch read the node

The workflows tester, a model, corrected a dose on a branch. The branch's trigger named `main.drugs`, copied the node's dose, and the merge stored that. Views, procedures and functions did the same.

**Cause.** Only writes were confined. A qualified name in stored text resolved to the node.

**Fix.** When an object of a branch is parsed, each database without `@` becomes that of the branch. The stored text stays, because a merge takes it to the node.

The SQL tester, also a model, then found that a procedure's `PREPARE` still read the node. Its text is now mapped in the same way.

**Rejected.** Editing tokens cannot tell `main.t` from a column of a table named `main`.

**Cost.** Such an object cannot name the node's tables. Its writes to `main.t`, which failed with error 1290, now change the branch.

**Tests.** `branch_procedure_test.go` in internal/sql/engine.
