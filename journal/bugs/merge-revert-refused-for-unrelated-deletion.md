# A merge's revert is refused for the deletion of a row that is no copy (format 3)

[Row identity](../row-identity-redesign.md) keeps this refusal, as rule R7. The entry describes the earlier rules.

Found by the rules tester, a model. A merge drops one table and creates another with the same column names. A later deletion there refuses its revert.
The history tester, a model, found a second form: the merge copies the table into an existing one and inserts a further row, which is later deleted.

**Cause.** [The check for deleted copies](merge-revert-returns-row-deleted-from-copy.md) takes each row that the merge inserted into such a table for a copy.

**Failed attempt.** Deciding by copy marks and values alone passed the first script, but [returned deleted rows](revert-of-staged-copy-returns-deleted-row.md), which is worse.
Its marks remain, and identify copies with other column names. They cost 9 bytes in each row that `INSERT ... SELECT` copies under another key.

**Fix of the second form.** A deleted row with no mark and no original's values does not count if each original still has a marked copy under its key. After a partial,
renumbered or unmarked copy the refusal stays, because the row can be the converted copy of another original. The scenario `reverts_of_copies` tests both.

**Cost.** A scan of the dropped table with one lookup per row, where the revert was refused before; not measured.

**Recorded reads cannot lift it.** A node records [some reads that can have fed a write](drop-misses-copies-by-several-connections.md), but not their absence. A client that dumps the table from another node, or before a restart, and loads
converted rows makes the script's commits and no read here. Allowing that revert would return its deleted row.

`merge_revert_refused_for_unrelated_deletion.py` in `test/knownbugs` shows the first form.
