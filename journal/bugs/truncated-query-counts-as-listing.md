# A truncated query listed the conflicts that it omitted

Found by the clients tester, a model. A resolution then discarded an allergy that nobody was shown.

**Cause.** The engine noted each row as shown, and `POST /query` dropped rows afterwards.

**Fix.** `RowHandler.KeepsRow` decides first.

**Test.** `TestATruncatedQueryListsOnlyTheConflictsThatItReturns`.

**A `HEAD` request** also counted as a listing, since it matches the route of `GET`. The console tester, a model, found it. It now records nothing; `head_request_counts_as_listing.py` shows it.
