package schema

import (
	"slices"

	"meshdb/internal/model/causal"
)

// This file gives the causal order of the additions of foreign keys to all tables. It omits those of formats 1 to 4, which did not record it.

// keyAddition is one KindAddForeignKey. Nodes that run the same statement make additions with the same id.
type keyAddition struct {
	id    ID
	clock causal.Clock
}

// keyAdditionGraph has the additions in clock order, and the Change.SeenForeignKeys of each id.
type keyAdditionGraph struct {
	additions []keyAddition
	seenKeys  map[ID][]ID
}

func (c *Catalog) buildKeyAdditionGraph() keyAdditionGraph {
	graph := keyAdditionGraph{seenKeys: map[ID][]ID{}}
	for _, record := range c.records {
		for index := range record.Changes {
			if change := &record.Changes[index]; change.Kind == KindAddForeignKey && change.SeenForeignKeys != nil {
				id := change.NewForeignKey.ID
				graph.additions, graph.seenKeys[id] = append(graph.additions, keyAddition{id, record.Clock}), append(graph.seenKeys[id], change.SeenForeignKeys...)
			}
		}
	}
	return graph
}

// addAncestors adds id, and each key that precedes it causally, to ancestors.
func (g keyAdditionGraph) addAncestors(ancestors map[ID]bool, id ID) {
	if !ancestors[id] {
		ancestors[id] = true
		for _, seen := range g.seenKeys[id] {
			g.addAncestors(ancestors, seen)
		}
	}
}

// appendLatestAddedKeys appends keys to seen until each added key is in it, or is an ancestor of one.
func (c *Catalog) appendLatestAddedKeys(seen []ID) []ID {
	graph, ancestors := c.buildKeyAdditionGraph(), map[ID]bool{}
	for _, addition := range slices.Backward(graph.additions) {
		if !ancestors[addition.id] && !slices.Contains(seen, addition.id) {
			seen = append(seen, addition.id)
		}
		graph.addAncestors(ancestors, addition.id)
	}
	return seen
}

// AreKeyAdditionsConcurrent reports whether the author of an addition with the clock later had not seen one with the clock earlier.
func (c *Catalog) AreKeyAdditionsConcurrent(earlier, later causal.Clock) bool {
	graph := c.buildKeyAdditionGraph()
	return slices.ContainsFunc(graph.additions, func(addition keyAddition) bool {
		if addition.clock != later {
			return false
		}
		ancestors := map[ID]bool{}
		graph.addAncestors(ancestors, addition.id)
		return slices.ContainsFunc(graph.additions, func(other keyAddition) bool { return other.clock == earlier && !ancestors[other.id] })
	})
}
