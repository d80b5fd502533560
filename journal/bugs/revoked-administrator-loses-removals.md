# Revoking an administrator restored the access that it had removed

Found by an earlier audit, by a model. A `DROP USER` or `REVOKE` that the revoking node had not received became void on the nodes that had
applied it.

**Cause.** An unreceived change cannot be told from a thief's, so all were void.

**Fix.** Of such a change, the writes that drop an account or delete a grant still count. Records of formats 1 and 2 keep their meaning.

**Test.** `TestRevokedAdministratorsUnreceivedRemovalsCount`.

**Cost.** A new field in the record. Whoever holds a stolen administrator can drop accounts through a member that the revocation has not
reached, and they must then be created again.
