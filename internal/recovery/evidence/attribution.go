package evidence

import (
	"math"

	"meshdb/internal/model/causal"
)

// AttributeEpochs follows the path of this disk's node back from its last commit. If the whole path is known, a
// parent that is not on it is another node's commit.
func (e *Evidence) AttributeEpochs() {
	graph := e.BuildOriginalGraph()
	path, isPathKnown := graph.Expand(e.lastCommits), len(e.lastCommits) > 0
	for epoch := range path {
		e.getEpoch(epoch).isOnOwnPath, isPathKnown = true, isPathKnown && graph[epoch].Node != ""
	}
	for epoch, known := range e.Epochs {
		if record := e.held[epoch]; record.Node != "" && record.Node != e.Node {
			known.isOfOtherStore = true
		}
	}
	for dot, salvaged := range e.Commits {
		for _, parent := range salvaged.Header.Parents {
			if known := e.getEpoch(parent.Epoch); isPathKnown && path.Covers(dot) && !known.isOnOwnPath && !known.isWrittenHere {
				known.isOfOtherStore = true
			}
		}
	}
}

// IsOwnUnsentEpoch reports whether the commits of epoch that the target lacks can be taken for this node's unsent ones.
// That a peer lacks them does not show it, since the peer can be stale.
func (e *Evidence) IsOwnUnsentEpoch(epoch causal.Epoch) bool {
	known := e.Epochs[epoch]
	record := e.held[epoch]
	if e.ScopeBase != nil {
		return e.IsOwnEpoch(epoch) && known.confirmedSequence <= record.Last
	} else if e.mayBePrunedUnsent(epoch) {
		return false
	} else if e.HasPeer && (known.Record.Node == e.Node || record.Node == e.Node) {
		return true
	}
	return known.isWrittenHere || known.isOnOwnPath && (e.HasPeer || !e.HasNewBase)
}

// IsOwnEpoch reports whether the files show that this node wrote epoch.
func (e *Evidence) IsOwnEpoch(epoch causal.Epoch) bool {
	known := e.findEpoch(epoch)
	return known.Record.Node == e.Node || known.isWrittenHere || known.isOnOwnPath
}

// GetLastHeldElsewhere returns the last sequence number of an epoch that another node is known to hold.
func (e *Evidence) GetLastHeldElsewhere(epoch causal.Epoch) uint64 {
	switch known := e.findEpoch(epoch); {
	case e.ScopeBase != nil: // the server that confirmed a commit can be the one that has lost it
		return 0
	case known.isWrittenHere && !e.IsBranch: // or by a revoked member, whose commits no other node has confirmed
		return known.confirmedSequence
	case known.isOfOtherStore, known.Record.Node != "" && known.Record.Node != e.Node:
		return math.MaxUint64
	case e.IsBranch:
		return 0
	case e.mayBePrunedUnsent(epoch):
		return 0
	default:
		return known.Record.Pruned
	}
}

// mayBePrunedUnsent reports whether the peer lacks pruned commits of epoch, and no readable record confirms them. Collection
// prunes only confirmed commits, but damage to the log prunes any.
func (e *Evidence) mayBePrunedUnsent(epoch causal.Epoch) bool {
	known := e.findEpoch(epoch)
	held := e.held[epoch]
	return e.HasPeer && !known.isWrittenHere && known.Record.Pruned > held.Last
}
