package store

import (
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// A scoped store has rows from epochs that its graph lacks. Of each, it keeps what the description and the resolution of a conflict need.

const (
	// outsideEpochPrefix starts the key of an outsideEpoch in kv.LocalSpace.
	outsideEpochPrefix = "scope/epoch/"
	// maxRecentEpochCount bounds ScopeState.recentCommits.
	maxRecentEpochCount = 32
)

// outsideEpoch has the last commit of an epoch that a download has named, and the commit count of that download's base.
type outsideEpoch struct {
	node                  string
	last, baseCommitCount uint64
}

func getOutsideEpochKey(epoch causal.Epoch) string {
	return outsideEpochPrefix + string(kv.EncodeNumbers(uint64(epoch)))
}

// findOutsideEpoch returns the zero value for an unknown or unreadable epoch, as the graph does.
func (v *View) findOutsideEpoch(epoch causal.Epoch) outsideEpoch {
	if !v.state.IsScoped {
		return outsideEpoch{}
	}
	encoded, _ := v.state.Get(kv.LocalSpace, []byte(getOutsideEpochKey(epoch)))
	reader := wire.NewReader(encoded)
	return outsideEpoch{reader.ReadString(), reader.ReadUvarint(), reader.ReadUvarint()}
}

// IsOutsideCommit reports whether dot is in the base of a scoped store, and not in its graph.
func (v *View) IsOutsideCommit(dot causal.Dot) bool {
	return v.state.IsScoped && !v.Store.graph.Covers(dot) && dot.Sequence <= v.findOutsideEpoch(dot.Epoch).last
}

// AddOutsideCommit records that the download names dot, a commit of node that the graph lacks.
func (r BaseReplacement) AddOutsideCommit(dot causal.Dot, node string) {
	state := r.change.state
	if r.outside.Covers(dot) || dot.Sequence <= r.view.findOutsideEpoch(dot.Epoch).last {
		return
	}
	r.outside.Add(dot)
	r.SetLocal(getOutsideEpochKey(dot.Epoch), binary.AppendUvarint(binary.AppendUvarint(wire.AppendBytes(nil, node), dot.Sequence), state.CommitCount))
	recent := slices.DeleteFunc(state.recentCommits, func(earlier causal.Dot) bool { return earlier.Epoch == dot.Epoch })
	state.recentCommits = append(recent[max(0, len(recent)+1-maxRecentEpochCount):], dot)
}

// DescribeShownCommits returns the argument with which ExpandShownCommits, on a later view, selects the versions that this one could show. On
// a full node it is the version vector.
func (v *View) DescribeShownCommits() []causal.Dot {
	base := v.summary.scope
	if base == nil {
		return v.GetVector()
	}
	return slices.Concat(v.GetVector(), base.recentCommits, []causal.Dot{{Sequence: base.CommitCount}}) // no epoch is zero
}

// ExpandShownCommits is the inverse of DescribeShownCommits. On a scoped node, it omits an epoch that was idle then and has grown since.
func (v *View) ExpandShownCommits(description []causal.Dot) causal.Coverer {
	return shownCommits{v, v.Store.graph.Expand(description)}
}

type shownCommits struct {
	view      *View
	described *causal.CommitSet
}

// Covers implements causal.Coverer.
func (s shownCommits) Covers(dot causal.Dot) bool {
	if s.described.Covers(dot) {
		return true
	}
	outside := s.view.findOutsideEpoch(dot.Epoch)
	return dot.Sequence <= outside.last && outside.baseCommitCount <= s.described.GetLast(0)
}
