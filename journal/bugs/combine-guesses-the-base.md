# `combine` discarded edits

The identity tester, a model, found four ways. After two different resolutions it stored the original document. It dropped an edit between two reverted commits, compared a branch's edit with a value that had lost,
and kept one of two equal appended doses.

**Cause.** `listParents` took whatever a commit had superseded for what its author had edited, and `selectBranchBase` took the latest version of the base for the shown one. Equal hunks were always one change.

**Fix.** A chosen or pending version descends only from its original, or from the one write that its revert undoes. The base of a branch is the highest version that the base had not replaced.
Equal changes overlap if one is computed, and so do neighbouring hunks that can be two diffs of one change.

**Cost.** More refusals, also when two `JSON_SET`s give one key the same value.

The random test then found a fifth: the revert of a combination, below a later edit, puts back two values, and each seemed to undo the other's changes. That is refused.

**Tests.** `TestCombineKeepsEveryEdit`, `testdata/combined_copies`, `TestEqualComputedChangesOverlap`.
