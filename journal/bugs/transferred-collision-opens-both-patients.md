# A transfer of a key collision gives a scope both patients

**Found by** the scoped simulator, whose oracle then allowed it; the scopes tester, a model, wrote a script.

**Cause.** A reference whose author saw several inserts opened them all, unless they still had different owners.

**Fix.** While the row has a collision, such a reference opens nothing. So that a transfer does not silently remove the row from every scope, SQL refuses it until the collision is resolved. A pin of such a row is refused too.

**Cost.** After `keep` of only the clinic's conflict, the row is in no scope until its other conflicts are resolved.

**Test.** `TestCollisionIsTransferredOnlyAfterItsResolution`, `TestTransferOfCollisionOpensNeitherPatient`.
