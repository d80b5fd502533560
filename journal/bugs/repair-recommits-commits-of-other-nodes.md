# A repair with a stale peer committed other nodes' rows again

The tester of the repair and upgrade fixes, a model, found it on running nodes.
One zeroed sector held the epoch records. After `repair --peer` with a stale member, obsolete values outranked their corrections on every node.

**Cause.** Any sync lifted the refusal for rows of an unknown node, so whatever the peer lacked counted as unsent.

**Fix.** The peer's epoch records attribute such rows. If neither they nor the files show that an epoch is this node's, the repair changes nothing and asks for
another peer or `--offline`.

**Test.** `TestStalePeerDoesNotMakeCommitsWithoutAnEpochRecordUnsent` in `internal/recovery/repair`.

**Cost.** Unsent edits of an earlier run whose epoch records are all unreadable can need `--offline` beside `--peer`.
