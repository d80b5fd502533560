# A revocation voided a `DROP USER` of format 2

Found by the operator tester, a model. The account returned on a node that had received the statement.

**Cause.** Only an account record of version 3 kept its removals, so that an upgrade would change no account.

**Fix.** A revocation of version 3 keeps them for any record.

**Test.** `TestRevocationKeepsARemovalOfFormat2`.

**Cost.** None.
