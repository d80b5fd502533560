# Repeating a bundle undid `accept-loss`

An operator tester, a model, noted it, and it repeated on running nodes. A restored site accepted its loss, applied the same bundle again, and refused SQL again.

**Cause.** Only links consulted the accepted commits, which were in memory alone.

**Fix.** The store keeps them, and a bundle records a loss only if it names another commit.

**Test.** `TestRepeatedBundleDoesNotRenewAnAcceptedLoss`.

**Cost.** One local key.
