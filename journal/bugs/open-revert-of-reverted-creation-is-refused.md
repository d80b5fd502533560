# Open: the revert of a creation's revert is refused beside a concurrent definition

A tester, a model, found it on running nodes. [The fix that keeps such a definition](revert-drops-concurrent-stored-object.md) caused it.

**Symptom.** A merge creates a view and rows, and another node concurrently creates that name. The merge's revert works. The revert of that revert fails with error 1304, so the rows do not return either.
Functions do the same. If one revert undoes both creations, its revert fails too.

**Cause.** `recreatesHiddenObject` allows the name conflict only for a definition that was hidden, not for the one that stood.

**Why it stays.** Without that fix the first revert dropped both definitions without a conflict, which is worse than a refusal. No further rule was tried: there was no time.

**Test.** `revert_of_view_creation_cannot_be_reverted.py`.
