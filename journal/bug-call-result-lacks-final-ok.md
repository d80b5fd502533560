# The rows of a procedure lack the final OK packet (open)

The clients tester, a model, found it on running nodes. mysql2 returns the rows where applications expect a list of results.

**Cause.** A `CALL` is answered with one result.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/call_result_lacks_final_ok.py`, expected to fail.
