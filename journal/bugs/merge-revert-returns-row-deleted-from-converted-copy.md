# A revert returned a row that was deleted from a converted copy

A reviewer, a model, showed it on running nodes. An application copied a table into an existing one, converted most values, and dropped the source. After a deletion from the copy,
the revert of that merge returned the original, with no conflict.

**Cause.** Plain inserts have no copy marks, and the values do not match. [Column names](merge-revert-refused-for-unrelated-deletion.md) counted only if the reverted commits created the table
and dropped its source.

**Fix.** The names of an existing table count too, if the deleted row has the key of an original, or the reverted commits inserted more than half as many rows as the
dropped table had. The revert is then refused. Names alone would refuse it for any insert into a similar table.

**Test.** The scenario `reverts_of_copies`.

**Cost.** A needless refusal if unrelated inserts meet those conditions. An application's copy is still not identified if its columns have other names, or if it
holds at most half of the rows, with other keys and other values.
