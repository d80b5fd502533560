# A subquery in `ON DUPLICATE KEY UPDATE` failed

A model that corrected upserts noticed it, and it repeated on running nodes, with error 1105.

**Cause.** An `INSERT` whose values are all literals takes a shortcut through the library's analyzer, which skips the analysis of subqueries.

**Fix.** A rule of that shortcut runs the two rules that analyze subqueries. `VALUES(column)` inside a subquery is still refused, as in MariaDB; a row alias works there.

**Test.** `TestUpsertEvaluatesSubqueries`.

**Cost.** Not measured. A statement without a subquery tests one flag.
