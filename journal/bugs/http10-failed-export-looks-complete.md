# A failed export looked complete over HTTP/1.0

**Found by** the clients tester, a model.

**Symptom.** The client got status 200 and 13,930 of 20,000 rows.

**Cause.** The abort was an orderly close, which ends a whole body in that version.

**Fix.** The connection is reset.

**Test.** `TestFailedExportResetsAnHTTP10Connection`.

**Cost.** None.
