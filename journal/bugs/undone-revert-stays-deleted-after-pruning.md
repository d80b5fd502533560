# Undoing one of two equal reverts left the row deleted after `gc`

`TestWideIntentHistories` found it (seed 7000019). Two nodes reverted one insert, and one undid its revert. The row returned with full history, but stayed in a `delete` conflict if the other revert was pruned.

**Cause.** Two reverts of one insert count as one if they are concurrent, which the log no longer showed.

**Fix.** Two commits that superseded the same version are concurrent, and the row's history shows that.

**Test.** That seed in `TestWideIntentRegressions`.
