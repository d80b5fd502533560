# Open `delete` conflicts slowed down writes

The history tester, a model, found it on running nodes, in an unreleased fix. With 20,000 of them, a key update took 62 ms of CPU instead of 2.

**Cause.** The search for rows to hide read every `delete` conflict of the table.

**Fix.** `TableCounts.Suppressions` counts the rows that take part, and the search is skipped at 0. The key update takes 2 ms again.

**Test.** `TestOrdinaryDeleteConflictsNeedNoSuppressionPass`.

**Cost.** A table that has hidden rows still pays for the search: the tester measured 500 ms with 63,000 such conflicts, and 19 s to list the details
of 40,000.
