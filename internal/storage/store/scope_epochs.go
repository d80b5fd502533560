package store

import (
	"cmp"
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
	// lateCommitsPrefix starts the key of a lateCommits there.
	lateCommitsPrefix = "scope/late/"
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

// GetNamedBaseCommits returns the commits of a scoped store's base that its graph has, or that are no later than one that a download has named.
func (v *View) GetNamedBaseCommits() (causal.Coverage, error) {
	named := v.SelectBase().ToCoverage()
	return named, v.state.ScanPrefix(kv.LocalSpace, []byte(outsideEpochPrefix), func(key, _ []byte) error {
		epoch := causal.Epoch(binary.BigEndian.Uint64(key[len(outsideEpochPrefix):]))
		named.Add(causal.Dot{Epoch: epoch, Sequence: v.findOutsideEpoch(epoch).last})
		return nil
	})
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

// lateCommits bounds the commits of one epoch of which a download has brought versions although an earlier base had included them, as after a
// transfer. baseCommitCount is that of the last such download.
type lateCommits struct{ first, last, baseCommitCount uint64 }

func getLateCommitsKey(epoch causal.Epoch) string {
	return lateCommitsPrefix + string(kv.EncodeNumbers(uint64(epoch)))
}

func (v *View) findLateCommits(epoch causal.Epoch) (lateCommits, error) {
	encoded, err := v.state.Get(kv.LocalSpace, []byte(getLateCommitsKey(epoch)))
	reader := wire.NewReader(encoded)
	return lateCommits{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}, err
}

// AddArrivedCommits takes bounds of the commits of one epoch whose versions the download adds to a record.
func (r BaseReplacement) AddArrivedCommits(arrived causal.Range) error {
	arrived.Last = min(arrived.Last, max(r.view.findOutsideEpoch(arrived.Epoch).last, r.view.SelectCommits().GetLast(arrived.Epoch)))
	if arrived.First > arrived.Last {
		return nil
	}
	late, err := r.view.findLateCommits(arrived.Epoch)
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, min(arrived.First, cmp.Or(late.first, arrived.First))), max(arrived.Last, late.last))
	r.SetLocal(getLateCommitsKey(arrived.Epoch), binary.AppendUvarint(encoded, r.change.state.CommitCount))
	return err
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

// ExpandShownCommits is the inverse of DescribeShownCommits. On a scoped node, it omits an epoch that was idle then and has grown since, and the
// commits of which a download can have brought more versions since.
func (v *View) ExpandShownCommits(description []causal.Dot) causal.Coverer {
	return shownCommits{v, v.Store.graph.Expand(description)}
}

type shownCommits struct {
	view      *View
	described *causal.CommitSet
}

// Covers implements causal.Coverer.
func (s shownCommits) Covers(dot causal.Dot) bool {
	if s.view.state.IsScoped {
		if late, err := s.view.findLateCommits(dot.Epoch); err != nil || late.first <= dot.Sequence && dot.Sequence <= late.last && late.baseCommitCount > s.described.GetLast(0) {
			return false
		}
	}
	if s.described.Covers(dot) {
		return true
	}
	outside := s.view.findOutsideEpoch(dot.Epoch)
	return dot.Sequence <= outside.last && outside.baseCommitCount <= s.described.GetLast(0)
}
