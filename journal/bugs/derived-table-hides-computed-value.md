# A decrement through `LATERAL`, `JSON_TABLE` or `AS OF` counted once

The statements tester and a reviewer of root causes, both models, found it: two nodes wrote equal results, and no conflict opened.

**Cause.** `dependsOn` looked only at the present tables inside a derived table.

**Fix.** Every source but a stored table is followed through its outer columns, and a read of an earlier state counts as a read.

**Cost.** A value from such a source is computed if any part of the source reads the cell.

**Test.** `testdata/backfills`.
