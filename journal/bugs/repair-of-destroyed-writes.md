# What `repair` shows of writes whose only copy is destroyed (open)

**Found by** a reviewer, a model, in the manual. The scripts are in `test/knownbugs/testdata/open/repair`. The report names the commit or table in each case.

**A `DELETE` after a lost copy.** The lost commit can have copied the rows, so repeating the deletion leaves them only in the history.
An attempt kept the values of each row deleted after a lost commit, so that a `delete` conflict held them. Nothing tells what the lost commit did, so every later deletion became a conflict:
up to 50,000 on a returning laptop, and four tests of ordinary repairs failed. It was undone. Omitting the deletions instead would return deleted rows. `meshdb revert` of the repeated deletion shows the rows.

**Part of a transaction.** If both the log entry and some rows are unreadable, no other copy exists. The choices are to commit the readable rows or to discard them too, and most commits without a log entry are in fact whole:
the count of their operations was in that entry. Discarding would lose acknowledged edits that are intact.

**An older node-local row.** A destroyed record of the write-ahead log can have written any row, and nothing else names its keys. To show no older state, `repair` would have to omit every row that was not written since, which is most of the table.
