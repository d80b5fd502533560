# An update mixed an added column into another node's insert

The model that [made an insert imply an added column's default](two-inserts-mix-added-column.md) left this case. A node inserted Ann and then set her
allergy, in a column that another node lacked when it inserted Bob under that key. Bob showed the allergy, and only `name` was in a conflict.

**Cause.** The row did not say whether the update had seen the other insert.

**Fix.** An update that replaces the value of a row's only insert has a mark of that insert, and competes as the insert would. Marking instead the updates
that had seen two inserts was rejected: those of format 2 have no mark, and would open conflicts at the upgrade. An update of a row that was inserted before the
column existed has no mark either, so a backfill of rows that two nodes inserted merges cleanly.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Such an update stores 9 more bytes for each added column that it writes. Speed was not measured.
