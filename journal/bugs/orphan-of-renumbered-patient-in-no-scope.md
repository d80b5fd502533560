# The orphan of a renumbered patient is in no scope

**Found by** the scopes tester, a model.

**Cause.** A former parent was looked up only under its birth key.

**Fix.** The guard under the key of its deletion names the row.

**Test.** `TestOrphanFollowsParentThatWasDeletedUnderAnotherKey`.
