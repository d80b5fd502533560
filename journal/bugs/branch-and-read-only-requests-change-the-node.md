# Requests for a branch, and read-only ones, changed the node

The workflows tester, a model, loaded a dump with `meshdb sql --branch`. Its `USE main` made it replace the node's tables. The privileges tester, also a model, committed a function's
write by `/query` with `read_only`, and by `/export`.

**Cause.** `branch` only chose the first database, and `read_only` looked only at the kind of each statement.

**Fix.** Every API session with a branch is confined to it. Under `read_only` and in an export, a function runs as in a `READ ONLY` transaction; a locking read still works.

**Cost.** A script under `--branch` cannot change the node, merge, or change accounts.

**Tests.** `TestRefusedFunctionWritesChangeNothing` in internal/sql/engine, and `TestRequestsStayWithinTheirTarget` in test/e2e.
