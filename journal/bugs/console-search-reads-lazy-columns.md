# A search of a table downloaded its photos, and failed offline

Found by the console tester, a model.

**Cause.** "Any column" included the lazy columns.

**Fix.** A lazy column is searched only if it is selected, and the page names the omitted ones.

**Test.** `TestConsoleDiscardsNoPhotoThatItCannotShow`, at its end.
