# A crash after a revocation kept the revoked member's confirmations

**Found by** the record tester, a model.

**Symptom.** `Only here` omitted the commits that only the revoked member had confirmed, and `gc` pruned them.

**Cause.** Only a running process that saw the count of revocations change withdrew confirmations.

**Fix.** The count is stored after a successful withdrawal, and each start and each change of the roster compares it.

**Test.** `TestStartWithdrawsConfirmationsOfRevokedMember`.

**Cost.** One local key.
