# `IN ((SELECT ...))` was a list of one value

Found by the clients tester, a model. `NOT IN` of an empty result was NULL, so a deletion removed nothing.

**Cause.** The parser returns a list whose element is the subquery.

**Fix.** It is unwrapped.

**Test.** `TestSubqueryInParenthesesAfterInIsTheList`.

**Cost.** None.
