# `UNIX_TIMESTAMP(@variable)` panicked

The syntax tester, a model, found it on running nodes. The statement failed with 1105.

**Cause.** The library evaluates a text argument without a context, and variables now hold dates as text.

**Fix.** An argument that reads a variable is cast to `DATETIME(6)`.

**Test.** `TestUnixTimestampReadsVariable`.

**Cost.** Not measured.

**Open.** The fix covers only variables. A subquery still fails: `test/knownbugs/testdata/unix_timestamp_of_subquery_fails.py`, expected to fail.

**State under format 5.** A model ran the removed script `unix_timestamp_of_subquery_fails.py` again, and the fault no longer shows.
