# The revert of a `REPLACE` showed a value that had lost

The merge tester, a model, found it on running nodes. A cell showed an edit, and a conflict held a branch merge's value. After `REPLACE` and its revert,
the cell showed the merged value.

**Cause.** The revert first moved the losing version to the row's new generation, and then wrote the prior value at the same priority. Of two such
versions of one commit, the first ranks higher.

**Fix.** A losing version that the same step has written becomes pending.

**Test.** `internal/testing/sim/testdata/reverted_replacements`.

**Cost.** Not measured.
