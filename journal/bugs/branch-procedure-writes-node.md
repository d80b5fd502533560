# A procedure on a branch wrote to the node

A model noticed it in the code, and it repeated on running nodes. A procedure that named `main.t` was called on a branch, as a trial. It changed
the node's table, and that synced.

**Cause.** A branch copies the procedure's text, in which `main` still means the node. Only a session that was confined to the branch refused the write.

**Fix.** A branch's procedure runs confined to that branch, so the write fails with error 1290. Reads of `main.t` still read the node, as in any query.

**Rejected.** Reading `main` as the branch inside stored objects. A view or procedure on a branch could then not compare the branch with its node.

**Test.** `TestProcedureOfBranchChangesOnlyThatBranch` in `internal/sql/engine`.

**Cost.** Such a procedure must leave out the database to run on a branch.
