# A test bound an ephemeral port a second time

**Found by** a reviewer, a model, whose run of `.ci/run` failed on a busy machine.

**Symptom.** `TestRestoredNodeIsNotReadyUntilItHasItsCommits` could not listen after a restart: the address was in use.

**Cause.** The nodes of `internal/sync/peer`'s tests listened on port 0, and bound the assigned port again at each restart. While a node was
stopped, the kernel could give that port to any outgoing connection.

**Fix.** They take a port from the range below the ephemeral ports, with the reservation that `internal/app/cluster` already had. That code moved
to `internal/app/ports`, because a test of `peer` cannot import `cluster`. No other test binds a port twice.

**Test.** Every test of `internal/sync/peer` that restarts a node. None forces the collision, which needs the kernel's choice.

**Cost.** None in the product.
