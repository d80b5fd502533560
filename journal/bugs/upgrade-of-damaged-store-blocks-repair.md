# One damaged block made an upgraded directory unusable

The operator tester, a model, flipped one bit in the rows of a format 1 store and replaced the executable. Every command, `repair`
included, then exited with a checksum error, and the previous release refused the half-migrated store. The unsent edits were out of reach.

The upgrade rebuilds the indexes from all rows. That step returned Pebble's raw error, and both the node and `repair` act only on a damage finding.

A failed rebuild now opens the store once more, which first corrects any flipped bit that a fingerprint confirms. If rows are still
unreadable, the error is a finding: the node serves its status, and `repair` salvages the store.
`TestUpgradeOfDamagedRowsIsCorrectedOrRepairable` in `internal/recovery/repair` covers both outcomes.

The cost is availability: the previous release served the readable rows of such a store, and this one serves none until the repair.
