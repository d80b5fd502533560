# The greeting claimed autocommit after SET GLOBAL autocommit = 0

**Found by** the clients tester, a model.

**Symptom.** PyMySQL skipped `SET autocommit = 1`, got an OK for each write, and lost them all at its disconnection.

**Cause.** The status flags of a new or reset connection were constant.

**Fix.** They follow the global variable in the greeting, and the session's after a login or reset.

**Test.** `TestGreetingShowsGlobalAutocommit`.

**Cost.** None.
