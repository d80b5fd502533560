# A laptop went on listing an orphan that it had kept

**Found by** the scoped simulator.

**Cause.** The server's verdict stayed in force if the parent's record had any verdict, even one of another row or constraint.

**Fix.** For a primary key, it stays only if the parent lacks versions.

**Test.** `TestKeptOrphanLeavesItsConflictBeforeTheNextSync`.
