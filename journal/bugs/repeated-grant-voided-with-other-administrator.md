# A repeated `GRANT` ended with the revocation of another administrator

The accounts tester, a model, found it on running nodes.

**Cause.** A `GRANT` of a held privilege wrote nothing, so it depended on the first administrator's record.

**Fix.** Every `GRANT` writes its keys.

**Test.** `TestRepeatedGrantIsCommitted`. The tester's script passed on running nodes.

**Cost.** A repeated `GRANT` makes a commit and a signed record, which is kept for ever.
