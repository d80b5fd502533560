# A revert undid another node's confirmed deletion

Found by the history tester, a model. Two nodes deleted a row, and `keep` confirmed that. Reverting one deletion showed the row, with no
conflict.

**Cause.** A resolution replaces all deletions by one version, and a revert took any such version for the target's own. So it did with the
deletion of a revert that undid a restore.

**Fix.** `listOriginalDeletions` follows the row's records to the deletions that a version stands for. The revert writes the other commits'
deletions again, under their origin, so the row returns when the last is reverted.

**Test.** `internal/testing/sim/testdata/revert_origins`, third and fourth scenarios.

**Cost.** Not measured.
