# A bulk `delete` of orphans deleted the child of a collision

Found by the console tester, a model. The prescription had a patient, whose key had been inserted twice, and nobody had been shown it.

**Cause.** Only the acceptance of such a child checked that it was shown.

**Fix.** Its deletion has the same check. So `resolve --all delete` is refused while such a child is unlisted, unless it has `--skip-changed`.

**Test.** `TestABulkDeletionSparesTheUnshownChildOfACollision`.
