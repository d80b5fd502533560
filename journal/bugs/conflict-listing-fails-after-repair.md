# Conflicts cannot be listed after a repair

**Found by** the scopes tester, a model.

**Cause.** A rewritten version names its lost commit as its origin. The listing hid an origin only if its whole epoch was unknown.

**Fix.** It hides any origin that the node lacks.

**Test.** The script `conflict_listing_fails_after_repair`.
