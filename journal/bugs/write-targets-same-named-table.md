# UPDATE and DELETE wrote a table of the same name elsewhere

**Found by** the SQL tester, a model.

**Symptom.** On a branch, `UPDATE patients ... WHERE id IN (SELECT id FROM main.patients)` changed the node's rows. An account with only
`SELECT` on `main` could do that too.

**Cause.** go-mysql-server finds a write's target by its bare name, also below an alias and in a subquery.

**Fix.** The session executes UPDATE itself (`sqlengine/update.go`), on the table whose ID the assigned column was bound to. That replaces
three corrections of the library's executor. A DELETE's targets are found again among the top-level tables, and one with another database
than the table that it reads is refused with error 1109.

**Failed attempts.** The first version required the bound table in the final plan. The analyzer replaces a table under a false condition by
an empty one without an ID, so valid statements were refused; such assignments are now skipped.

**Test.** `TestWriteChangesOnlyItsTarget`, `TestDeleteRefusesTargetThatItDoesNotRead`.

**Cost.** Not measured.
