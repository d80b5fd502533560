# Leads from audits and testers

Audits and testers, all models, left these leads without a reproduction. A model then looked for each one's test, and tried the rest on running nodes. "Not reproduced" means only that the stated trial passed.
The README's known issues list those that are still open. Leads about SQL expressions, accounts and memory are in their own entries.

| Lead | Outcome | Evidence |
|---|---|---|
| `repair` closes a conflict of equal computed values | [Fixed](bugs/repair-drops-private-origin.md) | `TestRewrittenCommitKeepsThePrivateOriginOfAValue` |
| `repair` repeats a drop whose copy is lost | [Fixed](bugs/repair-repeats-drop-of-lost-copy.md) | `TestDropAfterALostCopyIsNotRepeated` |
| `repair --offline` after a compaction has removed confirmations | [Fixed](bugs/repair-recommits-confirmed-commits.md) for those since the upgrade | `TestConfirmedCommitsAreNotRewrittenAfterACompaction` |
| `repair --peer` with a stale peer | [Fixed](bugs/repair-with-stale-peer-discards-unsent-edits.md) | `TestCommitOfAnotherNodeIsNeverRewritten` |
| `repair --peer` with pending history | Not reproduced | With 40 commits pending at the peer, the readable edit and all history arrived. |
| A repair without a peer leaves a branch empty | [Fixed](bugs/offline-repair-leaves-branch-empty.md) | `TestBranchRepairedOnAnIncompleteNodeIsRefreshedWhenItsBaseReturns` |
| A branch's repair loses an earlier merge's epoch | Not reproduced | After two merges, the table file with either one's row was deleted. The next merge delivered only the unmerged row. |
| A power cut during `repair` or a migration | Does not occur on a simulated disk | `TestRepairSurvivesPowerLossAtEachSync`, `TestBranchRepairSurvivesPowerLoss`, `TestMigrationSurvivesPowerLossAtEachSync` |
| Restoring a branch that was refreshed after the backup | [Fixed](bugs/restored-branch-refresh-repeats-merge.md), but for [needless conflicts](bugs/restored-branch-edited-before-refresh.md) | `TestRestoredBranchThatWasRefreshedBeforeItsMergeArrived` |
| A backup of format 1 has no mark | [Fixed](bugs/backup-without-mark-serves-stale-rows.md), unless the old release has opened it | `TestServedBackupOfEachFormatWaitsForItsLostCommits` |
| A cut readmission leaves a laptop without SQL | [Fixed](bugs/cut-rejoin-blocks-complete-copy.md) | `TestCutReadmissionLeavesANodeReady` |
| A repeated bundle undoes `accept-loss` | [Fixed](bugs/repeated-bundle-renews-accepted-loss.md) | `TestRepeatedBundleDoesNotRenewAnAcceptedLoss` |
| `verify` reports damage without file descriptors | Fixed | `TestVerifyFailsWithoutReportingDamageWhenFilesCannotBeOpened` |
| `verify` skips the commits before a skipped one | [Fixed](bugs/verify-skips-kept-commits.md) | `TestStateSyncKeepsTheCommitsThatItsReceiverHolds` |
| A sync omits those commits | [Fixed](bugs/sync-omits-kept-history.md) for links | `TestSyncDeliversTheHistoryThatThePeerKeepsBeforeSkippedCommits` |
| A short cut prunes pending history | [Fixed](bugs/short-cut-prunes-pending-history.md) | `TestShortCutOfTheOnlyPeerWithHistoryPrunesNothing` |
| Bundles never bring pending history | [Fixed](bugs/bundle-omits-pending-history.md) | `TestBundleDeliversPendingHistory` |
| `mesh_min_replicas` counts a peer with only the rows | [Fixed](bugs/min-replicas-counts-pending-history.md) | `TestPeerWithOnlyTheRowsIsNoHolder` |
| A procedure commits after its node has lost commits | [Fixed](bugs/procedure-commits-after-lost-commits.md) | `TestRunningCommandStopsCommittingWhenTheNodeIsNotReady` |
| A commit made during a state sync cannot be reverted | [Fixed](bugs/commit-during-state-sync-cannot-be-reverted.md) | `TestCommitDuringStateSyncCanBeReverted` |
| A revert's preview differs between nodes with equal commits | [Fixed](bugs/revert-depends-on-arrival-order.md) | `TestKeyIntentHistories` |
| A stored `//` comment blocks writes after the upgrade | [Fixed](bugs/slash-comment-blocks-writes-after-upgrade.md) | `TestSlashCommentsOfFormat2StayComments` |
| A laptop keeps its accounts of format 1 | [Fixed](bugs/laptop-keeps-unsigned-accounts.md) | `TestAccountsOfALaptopEndIfTheAdministratorInheritedNone` |
| A resolution discards its account's later edits | [Fixed](bugs/resolution-discards-shared-account-edit.md) | `TestResolutionKeepsLaterEditOfSharedAccount` |
| No oracle covers references to `UNIQUE` columns, or cascades on branches | Covered; the README lists the open bugs that it found | `TestWideIntentHistories` |
| Adding a foreign key again closes a conflict | [Fixed](bugs/migration-with-open-conflict-loses-foreign-key.md) | The scenario `kept_conflicts` |
| Two equal rows moved to one key become one | [Fixed](bugs/two-key-updates-collapse-rows.md): a conflict says so | The scenario `arrivals` |
| Two inserts of one key share their children | Occurs by design: the key identifies the row | Differing values opened an `update` conflict, which does not list the children. |
| `mesh:merge=max` on JSON shows 9 over 10 | [Fixed](bugs/json-max-column-shows-smaller-value.md) | The scenario `repeated_writes` |
| A branch's procedure writes the node | [Fixed](bugs/branch-procedure-writes-node.md) | `TestProcedureOfBranchChangesOnlyThatBranch` |
| `POST /revert?dry_run=true` commits | [Fixed](bugs/query-parameters-ignored-by-post.md) | `TestEndpointsRefuseInputsThatTheyDoNotTake` |
| An import skips sparse rows above the header | [Fixed](bugs/import-skips-sparse-rows-above-header.md) | `TestRefusesWhatItWouldChangeOrSkip` |
| A panic under the write lock blocks writers | [Fixed](bugs/panic-under-write-lock-blocks-writers.md) | `TestPanicUnderWriteLockBlocksNoLaterWriter` |
| A dump does not load into MariaDB | Occurs; the manual says what to replace | With two collation names replaced, 10.11 loaded tables, a view, a trigger and a procedure. |
| Statements of the manual contradict each other | Seven passages were corrected | Commit d78e21f; not checked again here |
| `repair` without a peer commits a received edit again | [Fixed](bugs/repair-without-peer-repeats-received-edit.md) | At first: the copy outranks a correction, in a conflict. |
| Undoing a restore judges by clock | [Fixed](bugs/reverted-restore-depends-on-clock.md) | At first: no value is lost. |
| One temporary name merges two nodes' tables or columns | [Open](bugs/shared-temporary-name-merges-tables.md) | A `schema` conflict holds the second rename. |
| A bundle or state sync holds a large commit in memory | [Fixed](bugs/bundle-holds-large-commit-in-memory.md) | At first: 1,014 MB for 300 MB |
| Over 1,048,576 epochs block a first copy | [Fixed](bugs/epoch-count-limits-first-copy.md) | At first: from reading; not run |
| Two servers made no progress for 11 minutes | Unexplained | [Faults that could cause it](faulty-peers.md) were fixed; the run left no trace. In four later runs beside 5 or 24 laptops with a damaged table, each of 120 edits reached the other server within 6 s. |
| Four of 640 nodes received up to 10% of commits twice | Unexplained, and not run again | [The runs](fleet-return-runs.md) |
