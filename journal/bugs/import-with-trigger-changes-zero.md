# An import into a table with a trigger changed key 0 and year 0000

**Found by** the clients tester, a model.

**Symptom.** The key was generated, and the year was 2000.

**Cause.** That path runs INSERT with text values under the session's mode.

**Fix.** It sets `NO_AUTO_VALUE_ON_ZERO`, and passes the zero year as a number.

**Test.** `TestLoadKeepsZeroKeysAndYears`.

**Cost.** None.
