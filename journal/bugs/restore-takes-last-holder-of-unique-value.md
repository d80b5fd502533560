# `restore` took the last holder of a UNIQUE value for a child's parent

`TestWideIntentHistories` found it, with seeds 13202 and 14839. Two deleted patients had held one code. `restore` of the first one's visit was refused,
unless `gc` had removed the second, and `gc` kept the second instead of the first.

**Cause.** Among the deleted rows with the referenced value, the restoration chose the latest deletion. It also skipped the search if any restored row had
once held that value, even if a surviving edit gave that row another.

**Fix.** It chooses the row whose identity the child's reference records, and the latest only if there is none. Collection keeps the same row.

**Test.** `internal/testing/sim/testdata/restored_parents`, and `TestWideIntentRegressions`.

**Cost.** Collection reads each orphan of a `UNIQUE` reference. Speed was not measured.
