# Revoking an administrator undid the `DROP USER` of one that it had invited

The record tester, a model, revoked an administrator from a node that did not know the one that it had invited. An account that the latter had dropped logged in again.

**Cause.** The roster omitted each record whose signer had a revoked issuer, before the account registry could keep its removals.

**Fix.** The roster lists such a record as revoked. Accounts keep its removals, and scopes treat it like any other void decision.

**Cost.** Removals of formats 3 and 4 that were void in this way apply after the upgrade.

**Test.** `TestRemovalsOutlastRevocationOfInviter` in internal/sync/peer.
