# DROP ROLE dropped a user

A lead of the access tester, a model. An account with only `DROP ROLE` could drop any user.

**Cause.** Roles and users share their settings, and `DROP ROLE` did not look at the kind.

**Fix.** It fails with error 1396 for a user that the node knows.

**Test.** `TestDropRoleKeepsUsers`.

**Cost.** None.
