package scopelink

import (
	"cmp"

	"meshdb/internal/model/causal"
)

// HeldCommits is a full node's answer to a scoped node that is being repaired.
type HeldCommits struct {
	// Commits has the last held commit of each epoch in the question. It is not nil.
	Commits         causal.Coverage `json:"commits"`
	HasOtherServers bool            `json:"other_servers"`
	IsIsolated      bool            `json:"isolated"`
}

// FindHeldCommits returns what this full node holds of epochs.
func (r *Replica) FindHeldCommits(epochs []causal.Epoch) (HeldCommits, error) {
	graph := r.Store.GetGraph()
	checkReads := graph.WatchReads()
	replicated, err := r.Servers.GetReplicated()
	held := HeldCommits{Commits: causal.Coverage{}, HasOtherServers: replicated != nil, IsIsolated: r.Servers.IsIsolated()}
	for _, epoch := range epochs {
		record, _ := graph.GetRecord(epoch)
		held.Commits.Add(record.GetTip())
	}
	return held, cmp.Or(err, checkReads())
}
