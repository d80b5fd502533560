# History showed a `sum` without its terms, and a diff listed a hidden row

The designs of sums and of forwardings had recorded both as limits.

| Failure | Cause | Fix |
|---|---|---|
| The history of `keep` showed a stock of 100 that was 92. So did that of a write of NULL, and of its revert. | Such a commit writes only the base of the cell. | A SQL write had the sum of the terms already. A revert, merge or resolution now records it too. |
| A diff up to an earlier commit listed the edit of a row that was a hidden duplicate then. | It looked for the row that had hidden it only under the present keys. | It also reads the moved and deleted rows that later commits have changed. |

Rewriting the base as the total was rejected: two equal resolutions would conflict if their authors had seen different terms.

**Cost.** A few marks on such a value; commits of format 4 lack them, and still show the base. A diff with an end scans each changed table that has a moved row.

**Test.** `internal/testing/sim/testdata/row_histories`, which also finds four deleted rows by their last keys.
