# Closed prepared statements exhausted the memory pool

Found by the access tester, a model. Idle connections without an open statement made another's `PREPARE` fail with error 1038.

**Cause.** The protocol library does not report `COM_STMT_CLOSE`, so a statement was released only when its connection prepared the next.

**Fix.** `prepareReader` sees the command and releases the statement.

**Test.** `TestUserVariablesAndPreparedStatementsAreBounded`.

**Cost.** A mutex on each session's count; not measured.
