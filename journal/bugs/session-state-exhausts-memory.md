# User variables, prepared statements and long data had no memory limit

The access tester, a model, found it. A hundred `SET`s of 60 MB each passed 2.6 GB.

**Cause.** The query budget covers only a running statement.

**Fix.** User variables and prepared statements are charged to the connection, up to 256 MiB, and to the node, up to 512 MiB. A connection that has sent 128 MiB of long data without executing it is closed.

**Test.** `TestUserVariablesAndPreparedStatementsAreBounded` and `TestUnexecutedLongDataIsBounded` in internal/sql/engine.

**Cost.** A prepared statement counts as eight times its text, which is an estimate. Long data is bounded for each connection, not for their sum.
