# A join on a product of a `DOUBLE(M,D)` took quadratic time

Found by the tester of the last fixes, a model. `ON amount = price * quantity` took 8 to 15 s for 3,000 rows on each side, and 0.01 s before.

**Cause.** [An earlier fix](scaled-float-product-compared-rounded.md) compared the difference of the operands, which no index or hash table serves.

**Fix.** Operands from different tables are rounded to the greater scale if one of them has no more digits than that. The results are the same, except for a product that is exactly halfway between two values: it equals only the one that it rounds to.

**Test.** `TestJoinOnScaledProductUsesAnIndexOrHashTable`.

**Cost.** A join still compares each pair of rows if both operands can have more digits, as in `a.price * 0.5 = b.price * 0.5`. The tester's join of 2,000 rows takes 0.01 s.
