# A session outlived its login

Found by the access tester, a model. An open `/session` committed an `INSERT` after a logout and a password change.

**Cause.** The request was authenticated once.

**Fix.** It is authenticated before each statement.

**Test.** `TestSessionEndsWithItsLogin`.

**Cost.** One check of the token for each statement; not measured.
