# Unicode collations omit expansions (open)

A reviewer, a model, found it on running nodes. `Strasse` does not find `Straße`, and is no duplicate of it.

**Cause.** The library gives each character one weight.

**Fix.** None yet. Weights are part of stored keys and indexes, so a fix needs a migration that can merge rows.

**Test.** `test/knownbugs/testdata/collation_omits_expansions.py`, expected to fail.
