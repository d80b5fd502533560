# A digest had the collation of its argument

Found by the clients tester, a model. `digest = MD5(body)` was case-sensitive for a case-insensitive `digest`, or failed with error 1267. The refusal of mixed collations had extended the error to `CONCAT` and `REPLACE`.

**Cause.** Every function derived its collation from its arguments.

**Fix.** The hash functions, `HEX`, `TO_BASE64`, `CONV`, `BIN`, `OCT`, `FORMAT`, `MONTHNAME` and `DAYNAME` return coercible text in the connection's collation, also as the column of a subquery. A stored expression has the default collation there on every node.

**Failed attempt.** The same rule for `DATE_FORMAT` differed from MariaDB, where the result is only as coercible as the format. It keeps the format's collation.

**Test.** `TestDigestsAreCoercible`.

**Cost.** An existing check or generated column with such an expression can change its result at the upgrade, alike on every node.
