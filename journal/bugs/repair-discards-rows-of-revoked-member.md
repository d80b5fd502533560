# `repair` discarded the rows of a revoked member

The operator tester, a model, found it on running nodes. It listed as held elsewhere commits that `status` counted as only here.

**Cause.** Every other node's commit counted as held by that node.

**Fix.** A record that a commit is unconfirmed now takes precedence, so its rows are committed again.

**Test.** `TestUnconfirmedCommitOfARevokedMemberIsSalvaged`.

**Cost.** None.
