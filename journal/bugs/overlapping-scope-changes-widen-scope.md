# An overlapping or voided change widens a scope

**Found by** a reviewer and the privileges tester, both models. A clinic that one administrator had removed returned by another's concurrent change, or by the revocation of the first.

**Cause.** The highest clock won whole, and a voided record was dropped.

**Fix.** A change lists those that it replaces. What remains is intersected, a voided change included, and `scope list` warns.

**Cost.** Two concurrent additions to a scope both wait for an administrator. A revoked administrator's late record can narrow a scope, as it can drop an account.

**Test.** `TestConcurrentDefinitionsGiveTheirIntersection`, `TestVoidChangeOnlyRestricts`, `TestRevocationKeepsRestrictionsOfScopes`.
