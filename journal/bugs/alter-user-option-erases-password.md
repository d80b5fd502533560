# ALTER USER without IDENTIFIED erased the password

Found by the access tester, a model. After `ALTER USER app WITH MAX_USER_CONNECTIONS 20`, the account could log in on no node.

**Cause.** The parser gives an empty password for a missing clause.

**Fix.** `ALTER USER` without a new password is refused with error 1235. The syntax tree cannot tell `IDENTIFIED BY ''` from that, so it is
refused too.

**Test.** `TestAlterUserWithoutPasswordIsRefused`.

**Cost.** An account can no longer be disabled by an empty password; `DROP USER` or a random password does that.
