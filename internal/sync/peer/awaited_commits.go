package peer

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/localstate"
)

// awaitedKey is the local key of syncTracker.awaited.
const awaitedKey = "peer/awaited-commits"

// updateAwaitedLocked remembers the commits that a laptop has yet to download from each member that it dialled, and returns a
// lower bound of their number. A sync with a peer that lacks them too does not complete that download.
func (n *Network) updateAwaitedLocked() (commitCount int64) {
	graph, missing := n.store.GetGraph(), causal.Coverage{}
	for link, c := range n.connections {
		if !link.IsCompared() {
			continue
		}
		if link.GetProgress().IsComplete {
			delete(n.awaited, c.member) // the member can have lost what it had announced
		} else if c.isOutbound && n.advertisedAddress == "" {
			n.awaited[c.member] = link.ListAwaited()
		}
	}
	maps.DeleteFunc(n.awaited, func(member string, dots []causal.Dot) bool {
		return n.holdsAll(dots) || n.enforced != nil && n.enforced.IsRevoked(member)
	})
	for _, dot := range slices.Concat(slices.Collect(maps.Values(n.awaited))...) {
		missing.Add(dot)
	}
	for epoch, last := range missing {
		record, _ := graph.GetRecord(epoch)
		commitCount += int64(last - min(last, record.Last))
	}
	return commitCount
}

// saveAwaited stores the awaited commits if they have changed.
func (n *Network) saveAwaited() error {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	n.mutex.Lock()
	awaited := maps.Clone(n.awaited)
	n.mutex.Unlock()
	if maps.EqualFunc(awaited, n.savedAwaited, slices.Equal) {
		return nil
	}
	n.savedAwaited = awaited
	return localstate.Save(n.store, awaitedKey, awaited)
}
