# A full-text search ignored relevance, and lost an operator at an apostrophe

**Found by** the statements tester, a model.

**Symptom.** `WHERE MATCH ... LIMIT 10` returned the first rows by key. `+Mary +O'Brien` returned every Mary.

**Cause.** `MATCH` was only a filter. An operator ended at the first word, even an ignored one.

**Fix.** A query without `ORDER BY`, `DISTINCT` or grouping that requires a natural-language `MATCH` is sorted by it, if it is outermost or has `LIMIT`. An operator applies to each word up to the next space. MySQL 8.4 finds no row for a required word that is too short; MariaDB ignores that word, and so does meshdb.

**Test.** `TestFulltextSearchOrdersByRelevanceAndKeepsOperators`.

**Cost.** Such a query reads its table twice, once for the statistics, and sorts its matches. A join is not sorted if an alias of its select list has the name of an unqualified column of `MATCH`, because the sort key would name the alias.
