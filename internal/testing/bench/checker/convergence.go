package checker

import (
	"maps"
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkConvergence compares the digests that were taken at equal commit sets, and the final states. The
// latter were read through SQL, so they do not rely on the digests.
func (c *checker) checkConvergence() {
	c.checkDigests()
	var firstFinal *record.Operation
	var scopedFinals []*record.Operation
	hasFinal := make(map[string]bool)
	for _, operation := range c.operations {
		if operation.Kind != record.KindFault {
			hasFinal[operation.Node] = hasFinal[operation.Node] || operation.Kind == record.KindFinal
		}
		if operation.Kind == record.KindFinal {
			c.assertThat(Convergence, operation.Outcome == record.Acknowledged, "%s has no final state: %s", operation.Node, operation.Error)
		}
		if operation.Outcome != record.Acknowledged || operation.Digest == nil || operation.Kind != record.KindFinal {
			continue
		}
		if operation.Scope != "" {
			scopedFinals = append(scopedFinals, operation)
		} else if firstFinal == nil {
			firstFinal = operation
		} else if firstFinal.Digest.CommitSet != operation.Digest.CommitSet {
			c.assertThat(Convergence, false, "%s and %s never reached the same commit set", firstFinal.Node, operation.Node)
		} else {
			c.assertThat(Convergence, firstFinal.StateHash == operation.StateHash, "%s and %s end with different rows or conflicts in SQL",
				firstFinal.Node, operation.Node)
		}
	}
	for _, final := range scopedFinals {
		c.assertThat(Convergence, firstFinal != nil && final.Digest.HasEqualContent(firstFinal.ScopeDigests[final.Scope]),
			"%s never reached a full node's digests of scope %s", final.Node, final.Scope)
	}
	for _, node := range slices.Sorted(maps.Keys(hasFinal)) {
		c.assertThat(Convergence, hasFinal[node], "%s took requests, but nobody recorded its final state", node)
	}
}

// checkDigests requires equal digests at equal scope and commit set.
func (c *checker) checkDigests() {
	type observation struct {
		node   string
		digest record.Digest
	}
	firstObservations := make(map[[2]string]observation)
	for _, operation := range c.operations {
		if operation.Outcome != record.Acknowledged || operation.Digest == nil {
			continue
		}
		digests := map[string]record.Digest{operation.Scope: *operation.Digest}
		maps.Copy(digests, operation.ScopeDigests)
		for scope, digest := range digests {
			key := [2]string{scope, digest.CommitSet}
			if first, isFound := firstObservations[key]; isFound {
				c.assertThat(Convergence, first.digest == digest, "%s has the digests %+v and %s has %+v (scope %q)", first.node, first.digest, operation.Node, digest, scope)
			} else {
				firstObservations[key] = observation{operation.Node, digest}
			}
		}
	}
}
