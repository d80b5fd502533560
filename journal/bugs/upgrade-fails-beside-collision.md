# An upgrade failed beside a collision

The developer of the migration fixes, a model, found it by upgrading newly generated stores of format 4: 4 of 100 did not open, with "stored data is corrupt". No release had it, since format 4 was the first
with collisions, and only a new version of the merge rules or damage rebuilds the indexes.

**Cause.** A rebuild's constraint check replaces a table's rows by their marks unless the counts show a collision. The counts of a parent that is rebuilt after its child are still missing, so the check
decoded those marks as the child's row. That needs a reference in the child's primary key.

**Fix.** A rebuild always checks against the stored rows.

**Test.** `TestSavedStoresOfFormat4`.
