# `DEFAULT` inside an expression gave an internal error

It was a tester's lead, which a model confirmed: `SET a = (DEFAULT(b))` and `SELECT DEFAULT(b)` failed with error 1105.

**Cause.** The library resolves `DEFAULT` only as the whole value of a column, and the allow-list accepted it anywhere.

**Fix.** The allow-list refuses it elsewhere with error 1235.

**Test.** `TestDefaultInsideExpressionIsRefused`.

**Cost.** None.
