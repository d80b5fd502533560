# `restore` lost a reference that was cleared before its row was deleted

The identity and references testers, both models, found it. A prescription with `CASCADE` to its patient and `SET NULL` to her visit returned without its visit, and without a conflict. Format 3 had returned it.

**Cause.** The deletion recorded the NULL as a last value, without the mark that names its parent.

**Fix.** The transaction remembers each reference that it has cleared, and marking gives that last value the detachment mark. The reference returns with its parent, then or later.

**Rejected.** Recording the reference instead of the NULL: restoring the child would also return a parent that the transaction had deleted for its own reasons.

**Cost.** One mark. Deletions that format 4 wrote lack it, and only their revert returns the reference.

**Tests.** `testdata/cleared_references`, `TestRestoreMatchesRevert`.
