# Three nodes that synced by file waited for each other's history

The sync tester, a model, found it on running nodes. After `join --rows-only`, a hub and two sites refused `show`, `revert` and `branch create`, whatever bundles followed.

**Cause.** A writer sent no history if one requested commit was pending on it too.

**Fix.** It sends the commits that precede its own gap. The header lists the rest as withheld, and the recipient fills no gap with those.

**Test.** `TestBundleDeliversTheHistoryThatPrecedesAGapOfItsWriter`.

**Cost.** One optional member in the header. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed the omission of one bundle from the case of two gaps in `TestBundleDeliversPendingHistory`,
because that bundle now rightly fills the first gap, which `TestBundleFillsTheFirstGapWhileItsWriterLacksTheSecond` asserts.
