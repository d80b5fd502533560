# A repaired node served without commits that it had listed as missing

The fault tester, a model, found it on running nodes. After `repair --peer` through a member that was behind, a branch repeated its merge, and a replaced value returned.

**Cause.** The recorded loss named no commit, so a sync with any peer ended it.

**Fix.** It names those of the report.

**Test.** `TestLossWithNamedCommitsOutlastsASyncWithAStalePeer`.

**Cost.** The node refuses SQL until it reaches a holder of them, or `accept-loss`.
