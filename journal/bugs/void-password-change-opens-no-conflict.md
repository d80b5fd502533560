# The loser of two password changes got no conflict

The design of [own passwords](../own-password.md) left this open: of two changes from one password, one was dropped silently. That includes an override by somebody who knows the replaced password.

**Cause.** A conflict over credentials needs a schema change, which a scoped node cannot commit.

**Fix.** The administrator that confirms one change also commits a `set_credentials` for each that has lost. It replaces no earlier one, so the catalog opens its usual conflict. The commit's
message names the node of the void change. A signed key keeps it from being reported again.

**Not fixed.** Until an administrator has seen a change, the replaced password can still override it. No node can tell that fork from a laptop that was offline; the conflict now reveals it.

**Test.** `TestVoidPasswordChangeOpensOneConflict` in internal/sync/peer.
