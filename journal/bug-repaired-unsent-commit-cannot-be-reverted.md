# A rewritten commit cannot be reverted after the peer collects (open)

The operations tester, a model, found it. A laptop's unsent commit deletes three rows. Its peer changes one of them and runs `gc`.
`repair --peer` reports the rewritten commit as complete, but no node can revert it.

**Cause.** `syncWithPeer` removes the overwritten version before `rewriteCommits`, so the new commit's history record lacks that value. No fix was attempted.

`repaired_unsent_commit_cannot_be_reverted.py` in `test/knownbugs` shows it.
