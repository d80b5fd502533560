# A grant on one database or branch showed data of others

The privileges tester, a model, found three ways. Each authorized another object than the one that it read.

| It showed | Cause | Fix |
|---|---|---|
| All commit messages, in `website.mesh_commits` | The privilege was checked on the database in the name. | It is checked on `main` of that store. |
| Every procedure's text, beside `AS OF` or in a function | go-mysql-server sees every database while a statement has a temporary global privilege. | The provider lists only the databases that the account can see. |
| The node's scopes and digest, with `?branch=` | The route authorized a parameter that its handler ignores. | Those routes need a reader of the node. |

**Tests.** `TestGrantOnOtherDatabaseShowsNothingOfMain` in internal/sql/engine, and `TestRequestsStayWithinTheirTarget` in test/e2e. The fixes have no other cost.
