# A view's tables were authorized in the wrong database

Found by the access tester, a model. An account read `main.patients` through a view, because it owned a table of that name in its current
database.

**Cause.** go-mysql-server authorizes an unqualified name in the session's database, and resolves it in the view's.

**Fix.** Package `sqlengine/access` now checks every table of a statement before it is bound, and those of a view in the view's database.

**Test.** `TestViewIsAuthorizedInItsOwnDatabaseAndBranch`.

**Cost.** One more walk of the syntax tree for each statement of an account without all privileges, and one more parse of each view that it
reads; not measured.
