# Two inserts of a key mixed a column that only one node had

The merge tester, a model, found it on running nodes. Bob showed Ann's allergy, and only `name` was in a conflict.

**Cause.** The insert of the stale node wrote no version of the added column, so the other value had no competitor.

**Fix.** An insert that lacks an added column implies that column's default, at the insert's clock. That version is shown, listed and chosen like a
stored one. Tying it to a conflict in another column was rejected: resolving that one would bring the mix back. A value that a later `UPDATE` wrote
needed [another fix](update-mixes-added-column.md).

**Test.** `internal/testing/sim/testdata/implied_versions`, and the reference in the random histories.

**Cost.** It is part of semantics version 3. A row with two inserts is decoded whole when an added column is read. Not measured.
