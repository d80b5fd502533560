# A rewritten revert lost its target

The operator tester, a model, had `repair` give new IDs to a commit and its revert. `review` then failed with an unknown commit, and a second
revert was accepted.

A revert marks its target in a setting whose key holds the target's ID, and `repair` copied that key unchanged. It now translates it.
`TestRewrittenRevertNamesTheRewrittenCommit` in `internal/recovery/repair` shows it. The fix has no cost.
