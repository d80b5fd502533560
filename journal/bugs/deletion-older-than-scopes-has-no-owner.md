# Orphans of a patient who was deleted before the scopes are in no scope

**Found by** the scopes and operator testers, both models, also with deletions of format 3.

**Cause.** Only a deletion's author records its owner, and only once a root is set.

**Fix.** The server reads a missing owner from the tombstone, which collection keeps while a conflict needs it.

**Open.** A child's marker gets no root value, because its patient can have been transferred since. An insert of that key on a laptop is hidden in a `delete` conflict.

**Test.** `TestRowThatWasDeletedBeforeTheScopesKeepsItsOrphans`.
