# `BETWEEN`, `IF` and `JSON_TABLE` misread JSON scalars

**Found by** the workflows tester, a model.

**Symptom.** The JSON string `"70"` was not between 8 and 100, and was 0 in `IF(c, json, 0) + 1`. `JSON_TABLE` gave `1` for `true` as text, and NULL for `2024/1/2 9:05`.

**Cause.** `BETWEEN` became two comparisons of JSON values, `IF` a text with quotes, and `JSON_TABLE` used the library's conversions.

**Fix.** In a statement, each reads the scalar as MySQL does. A `CHECK` or generated column keeps its results.

**Test.** `TestJSONValuesAreScalarsInRangesChoicesAndTables`.

**Cost.** None.
