# A rebuild of the log index pruned retained commits

The fault tester, a model, found it on running nodes. The node reported a repair without loss, and then refused a revert. It is a regression of keeping the commits before a skipped one.

**Cause.** The rebuild took each skipped or pending commit for one that the damage had destroyed.

**Fix.** If only derived data is damaged, the rebuild prunes nothing.

**Test.** `TestRebuildOfTheLogIndexKeepsTheCommitsBeforeASkippedOne`.

**Cost.** None. Damage to the log itself still prunes through the last absent commit, and reports that.
