# `status` omitted the only copy of a revoked member's commits

The operator tester, a model, found it on running nodes. It said that every commit is also on another node, which operators check before they reinstall one.

**Cause.** Only the node's own commits could be unconfirmed.

**Fix.** At a revocation, the commits of revoked members that no contact shows become unconfirmed too.

**Test.** `TestOnlyCopyOfARevokedMembersCommitIsUnconfirmed`.

**Cost.** Collection keeps them until another member confirms them.
