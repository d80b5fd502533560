# A restart forgot that a branch was unreadable

The operator tester, a model, saw `verify` report an unreadable branch, and `status` report no damage after a restart. The finding of a
store that does not open was kept only in memory. `verify` also stopped at the first such branch.

The node now stores that finding until the branch opens or is repaired, and `verify` checks every branch.
`TestEachUnreadableBranchIsReportedAfterARestart` in `internal/history/branch` shows both. The fix adds one local key for each unreadable branch.

**Cost.** Not measured.
