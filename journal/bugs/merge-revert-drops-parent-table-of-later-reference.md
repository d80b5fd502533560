# The revert of a merge dropped the parent table of a later reference

The history tester, a model, found it on running nodes. A merge added a table and a column that refers to it, and somebody wrote that column.
The revert kept the column, and dropped its foreign key and the table, with no conflict.

**Cause.** The revert decided each inverse schema change alone.

**Fix.** A table or column that stays keeps its `UNIQUE` indexes and foreign keys, and those keep what they refer to. The inverses are planned again until no
further object stays. The referenced row then stays too, in a `delete` conflict.

**Test.** `internal/testing/sim/testdata/reverts_of_kept_objects`.

**Cost.** A revert that keeps an object scans the tables that it would drop at least twice. Speed was not measured.
