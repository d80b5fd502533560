# `BETWEEN` with text bounds missed a JSON number

Found by the clients tester, a model. Django's `data__n__range=(1, 3)` sends `BETWEEN '1' AND '3'`, which found no row.

**Cause.** The bounds were compared as JSON strings, which all sort after numbers.

**Fix.** With two text bounds, the JSON value is compared as its text, as in MariaDB. So 20 is between `'1'` and `'3'` too, and a JSON string has its quotes.

**Test.** `TestBetweenComparesJSONWithTextBoundsAsText`.

**Cost.** An existing check or generated column with such an expression can change its result at the upgrade, alike on every node. A range of JSON strings needs `->>`.
