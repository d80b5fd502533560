# A trigger read through a view without privileges

Found by the access tester, a model. An account that was limited to a branch created a trigger on it, which copied the node's current rows
through a view.

**Cause.** A new trigger was checked against the names in its text, and no view was expanded.

**Fix.** Each statement of a new trigger goes through the same check as a direct one, which expands views.

**Test.** `TestStatementsNeedExactlyTheirPrivileges`, `TestViewIsAuthorizedInItsOwnDatabaseAndBranch`.

**Cost.** None.
