# Bundles repeated history that a link had delivered

The sync tester, a model, found this regression of [history by bundle](bundle-omits-pending-history.md) on running nodes. A bundle for one edit had 4 MB.

**Cause.** Only a later bundle replaced the pending history that a member had named.

**Fix.** A later link outdates it too.

**Test.** `TestBundleOmitsTheHistoryThatALinkHasDelivered`.

**Cost.** After a link that was cut before the history, the member must name it again in a bundle.
