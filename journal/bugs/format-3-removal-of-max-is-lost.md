# A format 3 laptop's removal of `max` was lost

The migrations tester, a model, noted it. The laptop removed `mesh:merge=max` from a comment after an upgraded node had altered that column. The policy stayed, without a conflict.

**Cause.** An `ALTER` of format 4 declares the comment's policy, which a change of the comment alone then no longer removes.

**Fix.** That change is a `schema` conflict, which says that the policy stays.

**Rejected.** Removing the policy: the upgrade of a store with such a history would change the values that it shows.

**Cost.** Such a store has that conflict after its upgrade.

**Test.** `TestLegacyRemovalOfMaxAppliesOrIsAConflict`.
