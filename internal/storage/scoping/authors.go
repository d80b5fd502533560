package scoping

import (
	"cmp"
	"slices"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// maxCachedEpochCount bounds the memory of authors.epochs at about 5 MB.
const maxCachedEpochCount = 1 << 16

// authors tells the scope in which a commit was written, by the settings with store.ScopeAuthorPrefix. It is safe for concurrent use.
type authors struct {
	graph      *causal.Graph
	generation uint64
	// byNode has, in clock order, the settings of each node that has written one.
	byNode map[string][]authorSetting
	// nodesByScope has the nodes that have written in each scope.
	nodesByScope map[string]map[string]bool

	mutex  sync.Mutex
	epochs epochScopes
}

type authorSetting struct {
	dot   causal.Dot
	clock causal.Clock
	scope string
}

func loadAuthors(view *store.View) (*authors, error) {
	a := &authors{
		graph: view.Store.GetGraph(), generation: view.GetAuthorGeneration(),
		byNode: map[string][]authorSetting{}, nodesByScope: map[string]map[string]bool{}, epochs: epochScopes{},
	}
	err := view.ScanSettings(store.ScopeAuthorPrefix, func(_ string, version store.SettingVersion) {
		node, name := view.GetNodeName(version.Dot), string(version.Value)
		if a.byNode[node] = append(a.byNode[node], authorSetting{version.Dot, version.Clock, name}); a.nodesByScope[name] == nil {
			a.nodesByScope[name] = map[string]bool{}
		}
		a.nodesByScope[name][node] = true
	})
	for _, settings := range a.byNode {
		slices.SortFunc(settings, func(left, right authorSetting) int { return cmp.Compare(left.clock, right.clock) })
	}
	return a, err
}

// epochScopes caches the settings that precede each epoch on its node's path, or are in it.
type epochScopes map[causal.Epoch][]authorSetting

// findScope returns the scope in which the commit dot was written, or "" if a full node wrote it. cache is the caller's own.
func (a *authors) findScope(cache epochScopes, dot causal.Dot) string {
	if len(a.byNode) == 0 {
		return ""
	}
	settings, isCached := cache[dot.Epoch]
	if !isCached {
		settings = a.listSettings(dot.Epoch)
		cache.addEpoch(dot.Epoch, settings)
	}
	for _, setting := range slices.Backward(settings) {
		if setting.dot.Epoch != dot.Epoch || setting.dot.Sequence <= dot.Sequence {
			return setting.scope
		}
	}
	return ""
}

func (e epochScopes) addEpoch(epoch causal.Epoch, settings []authorSetting) {
	if len(e) >= maxCachedEpochCount {
		clear(e)
	}
	e[epoch] = settings
}

func (a *authors) listSettings(epoch causal.Epoch) []authorSetting {
	a.mutex.Lock()
	settings, isCached := a.epochs[epoch]
	a.mutex.Unlock()
	if isCached {
		return settings
	}
	checkReads := a.graph.WatchReads()
	record, isFound := a.graph.GetRecord(epoch)
	if settings = a.byNode[record.Node]; settings != nil {
		path := a.graph.Expand(causal.Vector{record.GetTip()})
		settings = slices.DeleteFunc(slices.Clone(settings), func(setting authorSetting) bool { return !path.Covers(setting.dot) })
	}
	if isFound && checkReads() == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.epochs.addEpoch(epoch, settings)
	}
	return settings
}

// isScopedNode reports whether the named node has written a commit in any scope.
func (a *authors) isScopedNode(node string) bool { return a.byNode[node] != nil }

// isAuthorNode reports whether the named node has written a commit in the scope, or for the shared tables in any.
func (m *Membership) isAuthorNode(node string) bool {
	return m.authors.nodesByScope[m.Name][node] || m.Name == sharedName && m.authors.isScopedNode(node)
}

func (m *Membership) listAuthorTips() (tips causal.Vector) {
	for path := range m.View.GetPaths().IterateTips() {
		if m.isAuthorNode(path.Last.Node) {
			tips = append(tips, path.Last.GetTip())
		}
	}
	return tips
}

// hasWritten reports whether the commit dot was written in the scope.
func (s *Selector) hasWritten(dot causal.Dot) bool {
	return s.hasAuthors && s.authors.findScope(s.epochs, dot) == s.Name
}

// ListScopeNodes returns the nodes that have written in the scope, and those of scope.Definitions.ListGraphNodes.
func (m *Membership) ListScopeNodes() map[string]bool {
	nodes := m.definitions.ListGraphNodes(m.Name)
	for node := range m.authors.nodesByScope[m.Name] {
		nodes[node] = true
	}
	return nodes
}
