# Error 1451 quoted a hidden value

The privileges tester, a model, deleted a patient through a view without the national ID. The error quoted that ID, because a foreign key refers to it.

The message now has the value only for an account with `SELECT` on the parent. `TestForeignKeyErrorQuotesOnlyReadableValue` in internal/sql/engine shows it. The fix has no cost.
