# A bundle for a revoked member was an internal error

**Found by** the record tester, a model.

**Symptom.** The request had status 500.

**Cause.** The API did not classify refused credentials.

**Fix.** Writing or applying a bundle reports them as `refused`.

**Test.** `TestBundleOfRevokedMemberIsRefused`.

**Cost.** None.
