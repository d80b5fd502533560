# `KILL` did not interrupt a check or generated column

A review reported it. A slow `LIKE`, regular expression or `JSON_OVERLAPS` in one ran to its end.

**Cause.** A stored expression was evaluated without the statement's context, and without the cancellable forms of `LIKE` and the containment tests.

**Fix.** It has both while a statement writes a row. The statement fails if it was cancelled, and such a result is not cached. The evaluations after the first, and those of an import, a schema change or a merge, still run to their end.

**Test.** `TestKillEndsEvaluationOfStoredExpression`.

**Cost.** Not measured.
