# `ROUND` of a `FLOAT(M,D)` omitted trailing zeros

The manual listed it as a difference. `ROUND(amount, 2)` showed `1.1`, where MariaDB shows `1.10`.

**Cause.** The result had no fixed scale.

**Fix.** `ROUND` and `TRUNCATE` of such a number have the scale of their second argument if that is a constant, and else that of the first.

**Test.** `TestFloatsAreComparedToTheGreaterScale`.

**Cost.** An existing check or generated column with such an expression can change its result at the upgrade, alike on every node.
