# Django could not subtract two times

Found by the clients tester, a model. `F('end') - F('start')` of two `TimeField`s raised `TypeError`, and a filter on it counted the fraction twice.

**Cause.** `TIME_TO_SEC` returned MariaDB's `DECIMAL`. The server announces MySQL, whose function returns an integer, so Django adds `MICROSECOND` to it.

**Fix.** It returns whole seconds, as in MySQL. The random comparison with MariaDB now compares only those.

**Test.** `TestTimeToSecOmitsTheFraction`.

**Cost.** A query that relied on the fraction must add `MICROSECOND(t) / 1000000`. Checks and generated columns [keep it](upgrade-changes-stored-time-to-sec.md).

A reviewer, a model, who did not write the change, confirmed `DIV 1` in the random comparison with MariaDB, because it removes only the fraction in
which the manual follows MySQL, and `function_results_test.go` asserts that the fraction is omitted.
