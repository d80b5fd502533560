# `CASE json WHEN 'null'` never matched

**Found by** the workflows tester, a model.

**Symptom.** SQLAlchemy read a JSON null as 0, so the average of 70 and null was 35.

**Cause.** Each branch became `=`, which compares JSON values. MySQL's simple `CASE` compares the text, or numbers.

**Fix.** A statement compares as MySQL does. A stored `CHECK` or generated column keeps its results, on which its indexes depend, and a new one of that form is refused with 1235 outside a dump.

**Rejected.** Comparing numbers as `DOUBLE`: `TestJSONValuesCompareExactly` then confused 2^53 and 2^53 + 1.

**Test.** `TestSimpleCaseComparesJSONAsAScalar`, `TestInexactOperationsAreRefused`.

**Cost.** That refusal.
