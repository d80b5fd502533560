# Reverting a copy migration returned a deleted row

Found by the history tester, a model. The row had been deleted from the copy, and no conflict said so.

**Cause.** The check of a drop reads only shown rows.

**Fix.** The revert is refused if it restores a table, and another commit has deleted a row that the reverted commits wrote to a new table with most of its column names.
The first version needed equal keys and an unused copy; the SQL tester, a model, showed both gaps.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** That refusal, also for a new table that only has the old one's column names, as the rules tester, a model, showed; and a lookup of each copied row; not measured.

A reviewer, a model, who did not write the change, confirmed the refusal on running nodes, because it changes nothing, and reverting both commits and repeating the
deletion leaves the right rows. The history tester's script fails only because it allows no refusal.

The reviewer found the rules tester's expectation right: nothing was copied, so that refusal is needless, and its message is wrong. The returned row was worse, and
reverting the deletion too gives the expected tables, so the fix stayed until [copy marks replaced the names](merge-revert-refused-for-unrelated-deletion.md).
