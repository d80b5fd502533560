# A merge that swapped a table could not be reverted

Found by the history tester, a model. A branch renamed a table and created another under its name. The revert of the merge was refused.

**Cause.** The inverse rename fell under the rule that refuses a name which another table once had.

**Fix.** An inverse may give a table its own earlier name. Statements are refused as before.

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, second scenario.

**Cost.** Not measured.
