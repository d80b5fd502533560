# An upsert took an alias of its `SELECT` for a column

Found by the clients tester, a model. `SELECT id, SUM(x) AS n ... ON DUPLICATE KEY UPDATE n = n + VALUES(n)` failed as ambiguous, and an alias replaced a column of the same name.

**Cause.** The library's scope for the assignments has the select list, where MySQL's has the tables.

**Fix.** Such names are resolved after binding: to the target, then to a table of an ungrouped query, and last to an alias, which MySQL refuses but earlier releases accepted.

**Test.** `TestUpsertPrefersAColumnToAnAliasOfItsSelect`.

**Cost.** Not measured.
