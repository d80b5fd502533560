# The search missed Yılmaz, Strauß and O'Neil

**Found by** the console tester, a model.

**Symptom.** `yilmaz`, `strauss` and `O’Neil` found nothing.

**Cause.** The collation gives the dotless i and each apostrophe a weight of its own, and `ß` a single one.

**Fix.** Both sides are compared in upper case. The letters that expand, such as `ß`, come from the browser's case mapping, and typographic
quotes from Unicode's categories, so the console has no table of letters.

**Test.** `TestConsoleSearchFoldsCaseAndApostrophes`.

**Cost.** A search calls up to a few more string functions for each row; not measured.
