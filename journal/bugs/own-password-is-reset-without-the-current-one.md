# An account reset its own password without the current one

The privileges tester, a model, sent `SET PASSWORD` without `REPLACE` to an administrator node, with only a login's token. go-mysql-server lets each account alter itself.

A reset now needs `CREATE USER`, also of the session's own account. MySQL allows it by default, so a program that relied on that must add `REPLACE`.
`TestOwnPasswordResetNeedsCreateUser` in internal/sql/engine shows it.
