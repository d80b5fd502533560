# A query confined to a branch ran SET GLOBAL

Found by the access and console testers, both models. `SET GLOBAL` on a branch's query page changed every new session on main.

**Cause.** Only `SUPER` was checked.

**Fix.** `SET GLOBAL` counts as a change of the node, and fails there with error 1290.

**Test.** `TestSessionConfinedToBranchSetsNoGlobalVariable`, `TestConsoleKeepsBranchSQLOffMain`.

**Cost.** None.
