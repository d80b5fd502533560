# A script without `COMMIT` exited 0 and stored nothing

**Found by** the clients tester, a model, as a lead.

**Symptom.** `meshdb sql "BEGIN; INSERT ..."` succeeded, and the session's end rolled the insert back. `POST /query` refuses that.

**Cause.** A session's events did not tell of uncommitted changes.

**Fix.** Each summary does, and a script fails if its last one has them.

**Test.** `TestSQLCommand`.

**Regression.** The tester of clients, a model, found that a transaction which had only locked a row failed the script too. The check now asks for written tables (`locking_read_counts_as_uncommitted_change`).
