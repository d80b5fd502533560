# A query's download could differ from the screen without notice

**Found by** the console tester, a model.

**Symptom.** The file held rows that were written after the query had run.

**Cause.** The download runs the query again, since the page holds only 500 rows.

**Fix.** The button says so. The file can still differ: building it in the browser would repeat the spreadsheet guards there, and could not
serve a long result.

**Test.** `TestConsoleSaysThatADownloadRunsTheQueryAgain`.

**Cost.** None.
