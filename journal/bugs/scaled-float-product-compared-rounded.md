# A product of a `DOUBLE(M,D)` was compared rounded

Found by the clients tester, a model. `price * 0.5 = 1.125` missed 2.25, and a `DELETE` with `<>` removed that row. The fix that made `amount = 1.1` find `1.10` had introduced it.

**Cause.** Each operand was rounded to its own scale, although a product has more digits than that.

**Fix.** As in MariaDB, the operands are equal if they differ by less than half a unit of the greater scale. Where neither is a product of columns and neither is a constant, they are rounded to that scale instead, so that a join can use a hash table or an index.

**Test.** `TestFloatsAreComparedToTheGreaterScale`.

**Cost.** An existing check or generated column with such an expression can change its result at the upgrade, alike on every node. Joins on a product [became slow](scaled-float-product-join-takes-quadratic-time.md).
