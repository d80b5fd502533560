# A prepared write reported no warnings or changed rows

**Found by** the second clients tester, a model.

**Symptom.** mysql2's `changedRows` was 0 after a change.

**Cause.** The library writes that OK packet without them.

**Fix.** The connection's packet corrector replaces it.

**Test.** `TestPreparedWriteReportsWarningsAndChangedRows`.

**Cost.** One more copy of a short packet; not measured.
