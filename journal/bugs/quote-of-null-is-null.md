# `QUOTE(NULL)` was NULL

Found by the clients tester, a model. A statement built with `CONCAT` became NULL.

**Cause.** The library's function returns NULL.

**Fix.** It returns the word.

**Test.** `TestQuoteOfNullIsTheWordNull`.

**Cost.** A generated column with `QUOTE` can change its value at the upgrade.
