# `verify` skipped the commits before a skipped one

The sync tester, a model, noted it. A log can [keep commits before one that it never received](state-sync-prunes-retained-commits.md). `verify` neither counted them nor checked their hash chain.

It compared with the start of the unbroken suffix. It now starts after the last expired commit, and allows a break only where a commit can be skipped.
`TestStateSyncKeepsTheCommitsThatItsReceiverHolds` shows it. The cost was not measured.
