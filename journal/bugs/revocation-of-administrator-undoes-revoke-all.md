# Revoking an administrator undid its REVOKE ALL

Found by the access tester, a model. After an administrator was revoked, a privilege that its `REVOKE ALL PRIVILEGES, GRANT OPTION` had removed returned, and a later grant vanished.

**Cause.** The write of the new grant version was not among the removals that outlast their signer.

**Fix.** It is now. `CREATE USER` no longer writes that key, so a void one leaves no trace.

**Test.** `TestRevokedAdministratorsUnreceivedRemovalsCount`.

**Cost.** None.
