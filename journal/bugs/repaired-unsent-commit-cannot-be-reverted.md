# A rewritten commit could not be reverted after the peer collected

The operations tester, a model, found it. A laptop's unsent commit deletes three rows. Its peer changes one of them and runs `gc`.
`repair --peer` reported the rewritten commit as complete, but no node could revert it.

**Cause.** The sync removes the overwritten version before the commit is rewritten, so the new commit's history record lacked that value.

**Fix.** After the rewriting, `repair` fills each missing value in the records of those rows from the damaged files. The repaired node can then revert the commit, as it could without the damage.

`TestRewrittenCommitKeepsTheValuesThatThePeerHasCollected` shows it. The cost is one more scan of the damaged files, only if a value is missing; not measured.
