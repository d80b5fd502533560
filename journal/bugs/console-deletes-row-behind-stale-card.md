# Delete on a stale card removed an edit that nobody saw

**Found by** the console tester, a model.

**Symptom.** An allergy that arrived after a duplicate's card was drawn was deleted with the row.

**Cause.** A revision covered only the conflict's detail, and a request with a revision and a preview skipped the check of the row.

**Fix.** A revision has a second part for the versions of the row, which `delete` compares. The page watches revisions, so it also notices
the edit.

**Test.** `TestConsoleRefusesToDeleteARowThatChangedAfterItsCard`.

**Cost.** A listing reads each listed row once more; not measured.
