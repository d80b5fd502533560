# A site that syncs by file never received its pending history

An operator tester, a model, noted it, and it repeated on running nodes. After one bundle from a hub with pending history, `log`, `revert` and
`branch create` failed at the site, whatever bundles followed.

**Cause.** A bundle started after the recipient's vector, which includes pending commits, and applying one never filled a gap.

**Fix.** A node remembers the pending history that a member's bundle names. Once it holds those commits, its next bundle of commits starts at them, and names those
that it has pruned instead. The recipient fills each gap whose start the bundle includes.

**Tests.** `TestBundleDeliversPendingHistory` and `TestBundleThatStartsInsideAGapLeavesItPending`.

**Cost.** Two optional members in the header. Bundles repeat the commits from the first pending one until the site answers, and `bundle apply` counts them as already held.
