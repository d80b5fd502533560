# A filter rounded a constant quotient too early

A model that compared scaled floats with MariaDB found it. `WHERE n = 10 / 3 * 3` missed 10, and `WHERE n * (1 / 3)` multiplied by 0.3333. A select list was right.

**Cause.** The library replaces each constant of a filter by its value, innermost first, and a quotient's value is rounded to its type.

**Fix.** Where arithmetic, a rounding function, a list after `IN` or a comparison with a `DOUBLE` reads such a constant, it is replaced first, with all its digits.

**Test.** `TestConstantQuotientKeepsItsDigitsInAFilter`.

**Cost.** None. Checks and generated columns do not pass through that rule.
