# A trigger's `CALL` corrupted the next answer

The clients tester, a model, found it on running nodes. It was a regression of [the final OK](call-result-lacks-final-ok.md).

**Cause.** The rows of a procedure that a trigger called, which are discarded, counted as sent.

**Fix.** Only a call outside a trigger counts.

**Test.** `TestRowsOfStoredProcedureAreFollowedByOK`.

**Cost.** None.
