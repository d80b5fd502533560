# Moved rows made a commit quadratic, and a first copy's memory unbounded

The replication tester, a model, found both on running nodes.

## Rows that were inserted under one key

An application inserts each row as the draft 0, and then updates its key. 800 rows took 413 CPU seconds, under the write lock.

**Cause.** All those rows are generations of one record. Each edit reported the claim of every one on its present key, and the second fold decoded the whole record for each claim.
Selecting a row also read the versions of all, so iterating a record was quadratic by itself, and so was a scan of the table.

**Fix.** An edit reports only the claims whose row has changed. `merge.RowSelector` groups a record's versions in one pass, and the readers of moved rows keep the selector of their last record.
The first version compared `GetFingerprint`, which has only version IDs. That would miss a value or a stray that changes under an unchanged ID, so the comparison hashes the row's content. A record with one row is always reported.

**Result.** 1,000 rows take 12 to 15 CPU seconds on a busy machine. `TestCommitIsLinearInTheRowsOfItsBirthKey` compares the allocations at 40 and 160 rows, whose ratio was 15.

**Open.** A commit still rewrites the record, so its time is linear in the rows of that key: 6 CPU ms for each of the first 200 rows, and 29 ms for rows 1,001 to 1,200.
Ending that needs one stored entry for each generation, or another birth key for an insert into a large record. The first changes every reader of records and the state sync. The second changes the merge rules, because two nodes' inserts of
one key would no longer meet in one record. Neither was built. The script is in `test/knownbugs/testdata/open/unbounded_growth`.

## A first copy

A first copy of 125,000 moved rows with keys of 460 bytes took 1.0 GB.

**Cause.** A fold in steps kept every claim, and every rewritten forwarding, in memory. A first copy has the key updates of all time.

**Fix.** The claims are spilled and sorted like index changes. The forwardings stay in memory up to the same limit, and above it are merged into the spilled rows. A file of spilled rows can hold several tables, which the merge of overlapping
files had excluded, so it now copies the other tables' ranges first. Always merging would rewrite a large table for one moved row.

**Result.** The same copy peaks at 285 to 291 MB. `TestSteppedFoldSpillsForwardingsOfTablesThatShareAFile` covers the new paths, and `first_copy_holds_moved_rows_in_memory.py` the memory.

**Cost.** Above the limit, the rows of a table with moved rows are written twice. The time was not measured.
