# Column definitions omit their origin (open)

The clients tester, a model, found it on running nodes. An alias has no table or original name, the outer side of a join is `NOT NULL`, and
`BOOLEAN` has length 4.

**Cause.** The definitions are derived from the schema of the result, which lacks that information.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/column_definition_omits_origin.py`, expected to fail.
