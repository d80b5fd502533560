# Shapes that the fixes of format 5 do not reach

A tester, a model, reproduced these on running nodes. 2acaf1fc has each but the last. The causes are inferred, not traced. All but the last have been fixed since, and their scripts are in
`test/knownbugs/testdata/fixed`. The first column has the directory in which each script was open.

| Directory | Shape | Probable cause |
|---|---|---|
| `drops` | An edit after the copy, in the copy's transaction | A write counts as copied if its transaction wrote the copy, in either order. |
| `drops` | An edit after a filtered copy into an older table, or a column's copy through a temporary table | Neither is recognized as a copy. |
| `drops` | `TRUNCATE` before the drop | It supersedes the missed edit. |
| `backfills` | Through a stored function, or from a `UNIQUE` column | `classifyInputs` looks into neither. |
| `reassigned_children` | Deleting one of two rows with one `UNIQUE` value | The deletion gives the children that it sees to the other row. |
| `scoped_totals` | `EXECUTE ... USING` | It binds a variable without the record of where that came from. |
| `conflict_listings` | A truncated `CALL`, or a request that fails later | The listing is recorded before the response is known. |
| `view_collations` | A view of an earlier format under `SET NAMES`, or in a binary database | Its creator's collation was never stored. |
