# A second merge replaced a row that the first had kept

The intent oracle found it (`TestWideIntentHistories`, seed 72465). A branch deleted a patient with a visit, and an edit of the node kept both. The branch then
inserted another visit under that key. The next merge replaced the kept visit and closed its conflict, so keeping the patient did not return it.

**Cause.** The merge took the insert for a replacement of the node's row, and nobody had edited that row. What kept it, the parent's pending deletion, belonged to the earlier merge.

**Fix.** Such a replacement is always pending, as it is if one merge has both statements.

**Test.** `internal/testing/sim/testdata/reused_keys_of_kept_rows`, and the seed in `TestWideIntentRegressions`.

**Cost.** The new row is in `update` conflicts, also if the first merge was reverted.
