# Text without a collation compared by bytes, and a binary collation was lost

**Found by** the statements and workflows testers, both models.

**Symptom.** User variables, `JSON_TABLE` columns and recursive columns missed rows that differ in case. Conversely, a scalar subquery or `NEW.column` of a `utf8mb4_0900_bin` column ignored case, and so did `JSON_SEARCH`, `REGEXP` and `LOCATE` on JSON.

**Cause.** The library's default, `utf8mb4_0900_bin`, also stands for no collation. It gives it to every user variable, and prefers a literal's collation to that of anything but a column.

**Fix.** Each source has its own collation. A user variable keeps that of its value. `JSON_TABLE` and text that is computed from no text take the connection's. The text of JSON is binary. The literal that stands for a trigger's binary field has a type that keeps a column's coercibility. A user variable or `JSON_TABLE` column with a non-binary collation yields to a column, where MySQL fails with error 1267, so that a program with `utf8mb4_general_ci` tables goes on working. A `CHECK` or generated column keeps its results.

**Rejected.** Binding that field as a variable: a range on it then scanned the table, and ten runs of a trigger over 100,000 rows took 3.9 s instead of 0.1 s.

**Test.** `TestUserVariablesKeepTheirCollation`, `TestDerivedTextHasACollation`, `TestBinaryCollationSurvivesSubqueriesAndTriggers`, `TestJSONTextComparesByBytes`, `TestRandomTextSourcesMatchMariaDB`.

**Cost.** None.
