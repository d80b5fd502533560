# A stored expression compared literals by bytes

**Found by** a model that ran the manual's differences on MySQL 8.4.

**Symptom.** `IF(weight > 100, 'High', 'Low') = 'high'` was 0 in a generated column and 1 in a query. In a default it followed the writer's connection.
`CHECK (j->'$.a' BETWEEN 1 AND 10)` refused `"5"`, which a query accepts.

**Cause.** Stored expressions ran in a session with the library's binary collation, and kept the rules of earlier formats because their results are replicated and indexed.

**Fix.** MySQL stores each literal with its character set, so it has `utf8mb4_0900_ai_ci` whoever declares it; no collation needs recording. A new expression has the flag `ComparesLikeQuery`,
and is aligned as a statement with that collation is. Both versions are built at the declaration, and the flag is kept only if one of their comparisons differs. So an ordinary migration is equal in formats 4 and 5.
A default gets that collation in each statement, since its result is stored.

**Cost.** An earlier expression keeps its results, and its table's comment says so, for dumps. A migration with such an expression that ran under both formats gives two definitions.

An import computed its defaults in its connection's collation until it took them from the planner too (`PrepareDefault`).

**Test.** `TestStoredExpressionsCompareLikeAQuery`, `TestEarlierStoredExpressionKeepsBinaryLiterals`, and `generated_column_compares_literals_by_bytes.py`.
