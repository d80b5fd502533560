# Long data after `COM_STMT_RESET` closed the connection

The clients tester, a model, streamed a parameter, reset the statement, and streamed again. vitess resets each parameter to nil, and then appends to that.

The parameters are now removed before the library gets the request. `TestLongDataCanFollowReset` in internal/sql/engine shows it. The fix has no cost.
