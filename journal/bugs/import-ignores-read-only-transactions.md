# An import and a revert ignored transaction_read_only

The clients tester, a model, found it. After `SET GLOBAL transaction_read_only = 1`, `meshdb import` and `meshdb revert` committed.

**Cause.** `LoadRows` set no access mode, and the API calls the history's functions without a session.

**Fix.** An import has its session's mode. Each request that stands for a `mesh_` procedure is refused as that `CALL` is.

**Tests.** `TestLoadObeysReadOnlyTransactions`, and the script `import_ignores_read_only_transactions.py`.
