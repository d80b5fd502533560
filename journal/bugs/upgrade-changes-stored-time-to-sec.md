# The upgrade removed the fraction of a stored `TIME_TO_SEC`

Found by the tester of the last fixes, a model. A generated column changed from 12.345 to 12.000 in existing rows, without a commit or a conflict.

**Cause.** [The fix for Django](django-time-difference-fails.md) changed the function everywhere, and the upgrade evaluates checks and generated columns again.

**Fix.** Checks and generated columns keep the fraction. Only statements return whole seconds.

**Test.** `TestTimeToSecKeepsTheFractionInStoredExpressions`.

**Cost.** A generated column, also a new one, can differ from its expression in a query.

A reviewer, a model, who did not write the change, confirmed 60.6 in place of 60.0 in `TestTimeToSecOmitsTheFraction`, because that value is a generated
column's, whose fraction the releases stored, and both results of the query are still asserted without it.
