package scope

import (
	"math"
	"slices"

	"meshdb/internal/model/causal"
)

// ListGraphNodes returns the nodes that were ever assigned to the named scope, and those that one of them can have in its graph from a former scope.
// More changes never remove a node, so of two downloads the later one has all nodes of the other.
func (d *Definitions) ListGraphNodes(name string) map[string]bool {
	assignments := slices.DeleteFunc(slices.Clone(d.changes), func(change Change) bool { return change.Assignment == nil })
	slices.SortFunc(assignments, compareChanges)
	// Each assignment to a scope through its entry in lastClocks counts. movedAt has the last such assignment of each node.
	lastClocks, movedAt := map[string]causal.Clock{name: math.MaxInt64}, map[string]causal.Clock{}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, change := range slices.Backward(assignments) {
			member, scopeName := change.Assignment.Member, change.Assignment.Scope
			if change.Clock <= movedAt[member] && lastClocks[scopeName] < movedAt[member] {
				lastClocks[scopeName], hasChanged = movedAt[member], true
			}
			if lastClock, isReached := lastClocks[scopeName]; isReached && change.Clock <= lastClock {
				movedAt[member] = max(movedAt[member], change.Clock)
			}
		}
	}
	nodes := map[string]bool{}
	for member := range movedAt {
		nodes[member] = true
	}
	return nodes
}
