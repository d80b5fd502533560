# Some regular expression and JSON calls ignored `KILL`

The stress tester, a model, found it. `REGEXP_REPLACE(REPEAT('a', 200000), 'a*b|a', 'c')` and a nested `JSON_CONTAINS` ran on, and a shutdown then timed out. The manual listed them as exceptions.

**Cause.** Package regexp finds later matches only in a string, which cannot be interrupted. go-mysql-server's containment never checks its context.

**Fix.** Later matches are found through a cancellable reader that starts one character early, so that `^` and `\b` keep their meaning. meshdb evaluates containment itself.

**Test.** `TestKillEndsOneLongEvaluation` in internal/sql/engine, and `TestCancellableMatchesEqualThoseOfPackageRegexp` in internal/model/typing.

**Cost.** A search in 4 KiB of text or more uses the slower matcher for readers. Not measured. A check or generated column still cannot be interrupted.
