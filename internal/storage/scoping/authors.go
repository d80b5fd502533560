package scoping

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// authors tells the commits that were written in one scope, by the settings with store.ScopeAuthorPrefix. It is immutable.
type authors struct {
	graph      *causal.Graph
	generation uint64
	// byNode has, in clock order, the settings of each node that has written one for the scope.
	byNode map[string][]authorSetting
}

type authorSetting struct {
	dot       causal.Dot
	clock     causal.Clock
	isOfScope bool
}

func loadAuthors(view *store.View, name string) (*authors, error) {
	a := &authors{view.Store.GetGraph(), view.GetAuthorGeneration(), map[string][]authorSetting{}}
	err := view.ScanSettings(store.ScopeAuthorPrefix, func(_ string, version store.SettingVersion) {
		node := view.GetNodeName(version.Dot)
		a.byNode[node] = append(a.byNode[node], authorSetting{version.Dot, version.Clock, string(version.Value) == name})
	})
	for node, settings := range a.byNode {
		if slices.SortFunc(settings, func(left, right authorSetting) int { return cmp.Compare(left.clock, right.clock) }); !slices.ContainsFunc(settings,
			func(setting authorSetting) bool { return setting.isOfScope }) {
			delete(a.byNode, node)
		}
	}
	return a, err
}

// epochScopes caches the settings that precede each epoch on its node's path, or are in it.
type epochScopes map[causal.Epoch][]authorSetting

func (a *authors) hasWritten(cache epochScopes, dot causal.Dot) bool {
	if len(a.byNode) == 0 {
		return false
	}
	settings, isCached := cache[dot.Epoch]
	if !isCached {
		record, _ := a.graph.GetRecord(dot.Epoch)
		if settings = a.byNode[record.Node]; settings == nil {
			return false
		}
		path := a.graph.Expand(causal.Vector{record.GetTip()})
		settings = slices.DeleteFunc(slices.Clone(settings), func(setting authorSetting) bool { return !path.Covers(setting.dot) })
		cache[dot.Epoch] = settings
	}
	for _, setting := range slices.Backward(settings) {
		if setting.dot.Epoch != dot.Epoch || setting.dot.Sequence <= dot.Sequence {
			return setting.isOfScope
		}
	}
	return false
}

// isAuthorNode reports whether the named node has written a commit in the scope.
func (m *Membership) isAuthorNode(node string) bool { return m.authors.byNode[node] != nil }

// ListScopeNodes returns the nodes that have written in the scope, and those of scope.Definitions.ListGraphNodes.
func (m *Membership) ListScopeNodes() map[string]bool {
	nodes := m.definitions.ListGraphNodes(m.Name)
	for node := range m.authors.byNode {
		nodes[node] = true
	}
	return nodes
}
