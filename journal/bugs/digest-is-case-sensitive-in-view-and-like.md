# A digest was case-sensitive in a view and in `LIKE`

Found by the tester of the last fixes, a model. On a case-insensitive connection, `MD5(name) LIKE '0CC1%'` missed its row. So did a view's digest, an alias in `HAVING`, and `digest = (SELECT MAX(MD5(name)) ...)`.

**Cause.** [An earlier fix](hash-function-keeps-column-collation.md) made digests coercible, and only text that came from a column passed its collation on to a result. A subquery was coercible only if it selected the call itself.

**Fix.** Text that is computed from such a call passes on the connection's collation. It stays coercible through functions, aggregates and derived tables. If that collation is of `utf8mb3`, a `utf8mb4` operand outranks it, as in MySQL.

**Test.** `TestDigestsHaveTheCollationOfTheConnection`.

**Cost.** `GROUP BY`, `DISTINCT` and `ORDER BY` of such text follow the connection's collation too. Speed was not measured.
