# A revert left its row deleted after a deletion marker

The record tester, a model, found it on running nodes. A node retained a deletion, and received a `delete` resolution of its conflict as a marker.
Its revert of the deletion succeeded, but only opened a conflict, where a node with full history shows the row.

**Cause.** Without its record, the resolution was taken for another deletion of the row, and not for a repeat of the reverted one.

**Fix.** The marker does not say which it is, so the revert is refused on that node, as it was while a state sync dropped the node's own log.

**Test.** `internal/testing/sim/testdata/collected_prior_values`, third scenario.

**Cost.** The revert must be made on a node that retains the resolution. Speed was not measured.
