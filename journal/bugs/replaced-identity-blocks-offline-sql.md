# A replaced identity blocked offline SQL

The operator tester, a model, followed the manual's remedy for a damaged `identity`. The laptop then refused SQL until a sync, and `accept-loss` did not help.

**Cause.** Only the identity named the commits that complete the first copy, and the new one named later commits.

**Fix.** The store keeps the list with which it first started, and either list suffices.

**Test.** `TestIdentityOfALaterJoinKeepsTheFirstCopyComplete`.

**Cost.** One local key. A store whose identity was damaged before its first start under this release still needs that sync.
