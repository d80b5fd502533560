package scopesync

import (
	"maps"
	"sync"
)

// heldNodes has, for each scope, the names of the nodes in the graphs of the members that have asked this process for a download. A member keeps those
// of its former scope, and two members can exchange their tails only if their graphs have the same nodes. The assignments give those
// already, except one that joined the former scope while the member had not yet learned of its move.
type heldNodes struct {
	mutex   sync.Mutex
	byScope map[string]map[string]bool
}

// unite adds names to those of the scope, and those to names.
func (h *heldNodes) unite(scopeName string, names map[string]bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byScope == nil {
		h.byScope = map[string]map[string]bool{}
	}
	maps.Copy(names, h.byScope[scopeName])
	h.byScope[scopeName] = maps.Clone(names)
}
