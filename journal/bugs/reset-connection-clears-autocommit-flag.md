# The reply to a reset lacked the autocommit flag

**Found by** the second clients tester, a model.

**Symptom.** A client that trusts the flag skipped `SET autocommit = 0`.

**Cause.** The library writes that OK packet with no flags.

**Fix.** The connection's packet corrector replaces it.

**Test.** `TestResetReportsAutocommit`.

**Cost.** None.
