# A failed REVOKE removed grants

Found by the operator tester, a model. A `REVOKE` that failed with error 1141 for one account or privilege removed the others that it named. The fix that added this error had introduced it.

**Cause.** The statement committed before it failed, so that it would also remove a grant that its node had not received.

**Fix.** It fails before it commits. `REVOKE IF EXISTS` commits, and warns.

**Test.** `TestFailedRevokeChangesNothing` and `TestRevokeIfExistsRemovesUnreceivedGrant`.

**Cost.** A `REVOKE` that fails leaves an unreceived grant in place.

A reviewer, a model, who did not write the change, confirmed the replacement of the test that expected a failed `REVOKE` to commit, because a failed
statement must change nothing, and the old assertion still runs for `REVOKE IF EXISTS`.
