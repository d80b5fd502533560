# A merge's revert was refused for a deletion in an unrelated table

Found by the rules tester, a model. A merge dropped one table and created another with the same column names. A later deletion there refused its revert.

**Cause.** [The check for deleted copies](bug-merge-revert-returns-row-deleted-from-copy.md) took any table with most of the old one's column names for its copy.

**Fix.** It reads the writer's copy marks. Those existed only for copies under equal keys, although a new key is the usual reason for a copy, so
`INSERT ... SELECT` now marks the others too. An application's copy, or one of format 2, has no mark, and counts if it has most of an original's values.
If it changed most of them, it cannot be told from an unrelated table, and the revert returns the original.

**Test.** The scenario `reverts_of_copies`.

**Cost.** A new role of the copy mark: 9 bytes in each row that `INSERT ... SELECT` copies to a newer table under another key. Speed was not measured.
