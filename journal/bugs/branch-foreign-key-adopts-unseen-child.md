# A merged foreign key gave a child to the wrong parent

Found by the core tester, a model. A branch dropped a foreign key and added it with another action. Its merge closed the conflict of a child
whose parent's key had passed to another row.

**Cause.** A commit that adds a foreign key made every row a child of its present parent.

**Fix.** That of [a foreign key that a migration adds again](migration-with-open-conflict-loses-foreign-key.md), which applies to merges too.

**Test.** `TestMergedForeignKeyKeepsChildOfReplacedParentInConflict` in `internal/history/branch`.

**Cost.** None of its own.
