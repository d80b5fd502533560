# An ended login became valid again

Found by the access tester, a model. A token got 401 after a password change, and 200 once the password was changed back.

**Cause.** A login was valid whenever its stored password was.

**Fix.** Each `ALTER USER` writes a random password version, and a login keeps the version and generation that it began with.

**Test.** `TestLoginStaysEndedWhenItsPasswordReturns`.

**Cost.** A new kind of account setting in format 3.
