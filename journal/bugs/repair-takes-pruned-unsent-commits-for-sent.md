# `repair` took pruned commits for sent ones

The operator tester, a model, found it on running nodes. After two bad blocks in sequence, `repair --peer` discarded 20 readable, unsent rows and printed "No unsent edit is lost".

**Cause.** Without a readable confirmation, a pruned commit counted as held elsewhere. But damage to the log also prunes unconfirmed commits.

**Fix.** If the peer lacks such commits, `repair` changes nothing and asks for another peer. With `--offline` too, it commits their rows again.

**Test.** `TestPrunedCommitsThatThePeerLacksAreNotTakenForSent`.

**Cost.** A stale peer makes that repair need a second run. Without `--peer` the commits are still listed as missing until a sync, and the damaged files keep their rows.
