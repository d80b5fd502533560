# A resumed download delivers rows that the scope has lost

**Found by** the scopes tester, a model.

**Cause.** The file of a cut download was named by the scope's name alone.

**Fix.** Its name has a hash of the values, rules, pins, accounts and schema.

**Cost.** Any such change restarts a cut download.

**Test.** `TestCutDownloadIsNotResumedAfterScopeIsNarrowed`.
