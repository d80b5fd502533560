# A drop took a user's deletion for its migration's, and a batch for a user's

Two testers, both models, found it. A migration copied a table and deleted the old rows in several commits. A user's deletion on that node was not listed if it had several rows, or if the migration deleted row by row; so the row
stayed in the new table. A batch that held one row was listed needlessly.

**Cause.** The drop guessed from the number of rows in each commit.

**Fix.** A commit that deletes rows of a copied table records its connection, a digest of its statement, and whether that searched a range of keys. The migration's connections are those that have made the copy or, if
they deleted nothing, that of the last deletion. Other connections' deletions are listed, except batches with the digest of the last one, as a shell loop makes them.

**Rejected.** Taking any connection that has written the target for a copier: a tester, a model, showed that one edit of the new table then hid a user's deletion.

**Cost.** Each deleting statement seeks the table's copy records, and a commit of a copied table grows by about 100 bytes; speed was not measured. A migration that deletes row by row on several connections that have not
made the copy lists those rows (`drop_lists_deletions_of_pooled_migration.py`); they look like several users'. A pool that gives the migration's connection to a user still hides a deletion of that form.

**Test.** `TestDropTellsAUsersDeletionFromTheMigrations`.
