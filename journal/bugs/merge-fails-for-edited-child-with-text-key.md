# A merge failed for an edited and deleted child with a text key

The simulator found it (`TestHistories`, seed 41) while [last values](restore-after-merge-shows-corrected-dose.md) were added. A branch edited a child whose primary key has a
collation, and then deleted its parent. The merge failed with "row key does not match the table's primary key".

**Cause.** The merge reads the references that a child had after each edit. It decoded the key too, whose spelling only a presence version has.

**Fix.** An edit without a presence version yields only its stored columns.

**Test.** The last scenario of `internal/testing/sim/testdata/restores_of_last_values`.

**Cost.** None.
