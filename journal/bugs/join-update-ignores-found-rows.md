# A joined UPDATE ignored CLIENT_FOUND_ROWS

**Found by** the clients tester, a model.

**Symptom.** It reported changed rows to a client that asked for matched ones.

**Cause.** The library's counter for joins ignores that capability.

**Fix.** The session's UPDATE counts both, with or without a join.

**Test.** `TestJoinedUpdateReportsFoundRows`.

**Cost.** None.
