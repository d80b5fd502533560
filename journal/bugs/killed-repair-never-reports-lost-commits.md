# An interrupted `repair` never named what it had lost

The operator tester, a model, killed `repair` while it checked the branches. The node's store had been replaced, so the next run found no
damage, and the lost commit was never reported.

The report existed only in memory until the command's end. It is now written to the data directory before each replacement, and deleted once
it has been printed. Meanwhile the node reports damage, and the next run includes it in its own report.
`TestInterruptedRepairReportsItsLossesLater` in `test/e2e` shows it. The cost is one small file, written once for each damaged store.
