# A truncated query listed the conflicts that it omitted

Found by the clients tester, a model. A resolution then discarded an allergy that nobody was shown.

**Cause.** The engine noted each row as shown, and `POST /query` dropped rows afterwards.

**Fix.** `RowHandler.KeepsRow` decides first.

**Test.** `TestATruncatedQueryListsOnlyTheConflictsThatItReturns`.
