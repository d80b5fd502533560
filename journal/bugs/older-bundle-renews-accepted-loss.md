# An older bundle undid `accept-loss`

The sync tester, a model, found it on running nodes. A restored site applied the newer of two bundles, and accepted its loss. The older one named a commit from before a
restart of the site, and blocked SQL until a second `accept-loss`.

**Cause.** The site has lost the records of those epochs, so it cannot tell that the commit is an ancestor of an accepted one. Sending that ancestry would put every epoch in each header.

**Fix.** The site remembers the latest bundle that it refused from each writer. Once that one's loss is accepted, an earlier bundle does not renew it. It must be earlier on two clocks: by its writer's
time, and by the time of the site's own bundle that it answers.

**Test.** `TestOlderBundleDoesNotRenewAnAcceptedLoss`.

**Cost.** One field of a local record. A second loss would pass for the first if the writer's clock had gone back, and it had read no later bundle of the site. That bundle is still refused.
