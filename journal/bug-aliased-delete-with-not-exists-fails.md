# An aliased `DELETE` with `NOT EXISTS` fails (open)

The SQL tester, a model, found it on running nodes, with error 1105.

**Cause.** Not traced.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/aliased_delete_with_not_exists_fails.py`, expected to fail.
