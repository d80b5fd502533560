# A repaired branch repeated commits of its base

The operations tester, a model, found it. One unreadable block held unsent commits of a branch's base, and their epoch's record.
`repair` rewrote them on the node, and again on the branch. The branch's deletion of a row that they had inserted was lost in the merge, without a conflict.

**Cause.** Without the record, the commits were taken for the branch's own. `addBranchReplacements` mapped them to the node's replacements, but left them among the salvaged commits.

**Fix.** It removes them from those.

**Test.** `TestCommitRewrittenOnTheNodeIsNotBranchWork` checks that step. The tester's script, which damages the block, passes on running nodes.

**Cost.** No format changed. Speed was not measured.
