# REVOKE ALL kept privileges

Found by the access tester, a model. `REVOKE ALL PRIVILEGES, GRANT OPTION FROM nurse` answered OK, and the account still read and deleted
patients.

**Cause.** go-mysql-server plans the statement as `REVOKE ALL ON *.*`, and clears only the global level.

**Fix.** Account statements are translated into settings directly (`account_statements.go`). This one deletes every grant and role of the
account, and writes a new random grant version. A grant counts only with the current version, so one that another administrator made
meanwhile is void too.

**Test.** `TestRevokeRemovesWhatItNames`, `TestRevocationOutranksUnreceivedGrant`.

**Cost.** A new kind of account setting in format 3. A `GRANT` that is concurrent with the statement is lost, even a later one.
