# A later REVOKE lost to an earlier GRANT

Found by the access tester, a model. An administrator that had not received a `GRANT` answered OK to its `REVOKE`, and the grant stood after
the sync.

**Cause.** Only the difference from the local grant tables was committed, and there was none.

**Fix.** `REVOKE` and `DROP USER IF EXISTS` write their settings whatever the node holds. A repeated `GRANT` still writes nothing, so that
it undoes no unreceived `REVOKE`.

**Test.** `TestRevocationOutranksUnreceivedGrant`.

**Cost.** A statement that changes nothing locally now makes a commit, and needs an administrator node.
