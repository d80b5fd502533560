# A branch's insert mixed an added column into the node's row

The merge tester, a model, found it on running nodes. Bob showed Ann's allergy, with no conflict on that column.

**Cause.** Only inserts by SQL implied the default of a column that they lacked, and a merge into a row that the node inserted writes no presence at
all.

**Fix.** Such a merge writes the missing default. The presence of any other merge counts as an insert, unless the row has an older value, which shows
that the merge only changed its spelling or kept it.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Speed was not measured.
