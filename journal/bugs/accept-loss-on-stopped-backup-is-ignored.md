# `accept-loss` did nothing on a stopped backup

The operator tester, a model, ran it on a restored backup before the start. It printed that no commits were lost, and the start then refused SQL.

A backup records its loss only when it is served, and the command left the backup's mark in place. It now removes the mark, and reports that
loss. `TestLossOfAStoppedBackupCanBeAccepted` in `test/e2e` shows it. The fix has no cost.
