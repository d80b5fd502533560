package checker

import (
	"maps"
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkConvergence compares the digests that were taken at equal commit sets, and the final states. The
// latter were read through SQL, so they do not rely on the digests.
func (c *checker) checkConvergence() {
	byCommitSet := make(map[string]*record.Operation)
	var firstFinal *record.Operation
	hasFinal := make(map[string]bool)
	for _, operation := range c.operations {
		if operation.Kind != record.KindFault {
			hasFinal[operation.Node] = hasFinal[operation.Node] || operation.Kind == record.KindFinal
		}
		if operation.Kind == record.KindFinal {
			c.assertThat(Convergence, operation.Outcome == record.Acknowledged, "%s has no final state: %s", operation.Node, operation.Error)
		}
		if operation.Outcome != record.Acknowledged || operation.Digest == nil {
			continue
		}
		if first := byCommitSet[operation.Digest.CommitSet]; first == nil {
			byCommitSet[operation.Digest.CommitSet] = operation
		} else {
			c.assertThat(Convergence, *first.Digest == *operation.Digest, "%s has the digests %+v and %s has %+v",
				first.Node, *first.Digest, operation.Node, *operation.Digest)
		}
		if operation.Kind != record.KindFinal {
			continue
		}
		if firstFinal == nil {
			firstFinal = operation
		} else if firstFinal.Digest.CommitSet != operation.Digest.CommitSet {
			c.assertThat(Convergence, false, "%s and %s never reached the same commit set", firstFinal.Node, operation.Node)
		} else {
			c.assertThat(Convergence, firstFinal.StateHash == operation.StateHash, "%s and %s end with different rows or conflicts in SQL",
				firstFinal.Node, operation.Node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(hasFinal)) {
		c.assertThat(Convergence, hasFinal[node], "%s took requests, but nobody recorded its final state", node)
	}
}
