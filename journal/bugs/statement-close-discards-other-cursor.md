# Closing one statement discarded another's cursor

The clients tester, a model, found it on running nodes. PHP sends that request when it frees a statement, and its fetch loop then ended early without an error.

**Cause.** The protocol library discards the cursor at every `COM_STMT_CLOSE`.

**Fix.** `prepareReader` closes another statement itself, and does not pass the request on. An explicit `COM_STMT_RESET` of any statement still ends the cursor.

**Cost.** None known.

**Test.** `TestClosingStatementKeepsCursorOfAnother`.
