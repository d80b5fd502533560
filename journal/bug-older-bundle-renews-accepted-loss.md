# An older bundle undoes `accept-loss` (open)

The sync tester, a model, found it on running nodes. A restored site applies the newer of two bundles, and accepts its loss. The older one names a commit from before a
restart of the site, and blocks SQL until a second `accept-loss`.

**Cause.** The site has lost the records of those epochs, so `isLossAccepted` cannot tell that the commit is an ancestor of an accepted one.

**Not fixed**, and no change was tried. Comparing the bundles' times would hide a real loss if the writer's clock is wrong. A fix needs the ancestry of `base` in the header.

**Test.** `test/knownbugs/testdata/older_bundle_renews_accepted_loss.py`, which is expected to fail.
