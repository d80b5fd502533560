# A laptop that kept writing never got its new scope

**Found by** a developer, a model.

**Symptom.** Every download was deferred, and the laptop kept the rows of its former scope.

**Cause.** A download that changes the scope must include every local commit, and the application committed during each.

**Failed attempt.** After two such downloads, replicated commits waited for the next one, for at most 5 s. That delayed commits, and did nothing for a download of over 2.5 s.

**Fix.** The download is installed under the tail, like any other. The tail was required to be empty only because a laptop of the new scope could ask for it. The store now records its heads at the change, and
exchanges nothing with another laptop until a base includes them.

The first version went on showing the rows that the tail had inserted. A tester of the fix, a model, copied a value of one into a commit that then reached another laptop, and deleted a visit as an orphan. The install now hides
those rows, except in shared tables, and local commits wait while it runs. An ordinary eviction can leave such a visit too, so a search for the absent owner of a row without a conflict is refused.

A transaction that spanned the change got the new scope as its author, which could have opened its values to that scope. It now fails with 1213.

**Test.** `TestLaptopThatKeepsWritingGetsItsNewScope`, `TestTailOfFormerScopeReachesNoLaptopOfNewScope`, `TestReassignmentKeepsTailOfFormerScope`, `TestCleanupOfOrphansSparesChildOfEvictedParent`, `TestTransactionAcrossReassignmentFails`, and `replicated_writes_block_scope_change.py`.

**Cost.** A flag in ScopeBase, and a list in `scope/base`. Commits wait for the install, but not for the download. The next download is a whole copy, and a row that the tail has inserted into both scopes is hidden until then. A tester, a model, showed that a total for one patient then omitted it, so a write with any total is refused meanwhile.
