# A scoped laptop's count over two indexes replaced a shared total

**Found by** the laptops tester, a model. `UPDATE totals SET total = (SELECT COUNT(*) FROM visits WHERE dose = 5 OR note = '...')` replaced 2 by 1 on all nodes, without a conflict.
`NOT EXISTS`, `INTO`, cursors, copies and `(patient_id, day) IN (...)` did the same.

**Cause.** A union of index lookups first collects primary keys. The check for outside rows saw only those, and the node has each of them.

**Fix.** The check takes the key ranges of each part of the union. It has also moved from `OpenScan` into `openScan`, so that a scan which go-mysql-server opens through `PartitionRows` is checked too.

**Other read paths.** Skip scans and wide ranges are checked as scans, and `COUNT(*)` without a scan has its own check. The word statistics behind the relevance of `MATCH` are still those of the scope, and are not traced. Nor are system tables.

**Cost.** Such a write is refused as it is without the second index.

**Regression.** See [the refused check of a held owner](scoped-union-refuses-held-owner.md).

**Test.** `TestWriteThatDependsOnOutsideRowsIsRefused`, `count_over_two_indexes_overwrites_shared_total.py`.
