// Package evidence scans the files of a damaged store for its epochs, commits and rows. It writes nothing.
//
// The files can hold several states of one key, in no known order, so every function that adds evidence is commutative.
package evidence

import (
	"maps"

	"meshdb/internal/model/causal"
)

// Options has the circumstances that decide what the files prove.
type Options struct {
	// Node is the name under which the damaged store wrote its commits.
	Node     string
	IsBranch bool
	// HasPeer is true if the target, the store that replaces the damaged one, is synced with a peer.
	HasPeer bool
	// HasNewBase is true if the target did not start as a copy of the damaged store.
	HasNewBase bool
}

// Evidence is what the files of a damaged store say of its commits.
type Evidence struct {
	Options
	Epochs map[causal.Epoch]*Epoch
	// Commits holds what is readable of the commits that the target lacks.
	Commits map[causal.Dot]*Commit
	// CommitCount is how many commits the damaged store has held, at least.
	CommitCount uint64
	// ScopeBase is nil unless the store is scoped. It has commits that the target includes, although its graph can lack them.
	ScopeBase causal.Coverage
	// The format versions are zero if they are unreadable.
	InitialFormatVersion, FormatVersion uint64

	// lastCommits holds each commit that the watermark or a finding names as the last of this disk's node.
	lastCommits []causal.Dot
	held        causal.Records // the target's
	// largeValues has, by commit, the versions whose values are stored apart from their rows.
	largeValues map[causal.Dot][]largeValue
}

// New returns evidence of no commit.
func New(options Options) *Evidence {
	return &Evidence{Options: options, Epochs: map[causal.Epoch]*Epoch{}, Commits: map[causal.Dot]*Commit{}, largeValues: map[causal.Dot][]largeValue{}}
}

// SetHeld takes the target's epoch records. Their commits need no salvage.
func (e *Evidence) SetHeld(records []causal.EpochRecord) {
	e.held = make(causal.Records, len(records))
	for _, record := range records {
		e.held[record.Epoch] = record
	}
	for epoch, last := range e.ScopeBase {
		if e.held[epoch].Last == 0 {
			e.held[epoch] = causal.EpochRecord{Epoch: epoch, Last: last}
		}
	}
	maps.DeleteFunc(e.Commits, func(dot causal.Dot, _ *Commit) bool { return e.IsHeld(dot) })
}

// IsHeld reports whether dot is zero or among the commits of the last SetHeld.
func (e *Evidence) IsHeld(dot causal.Dot) bool {
	return dot.Sequence <= e.held[dot.Epoch].Last
}

// GetHeldCoverage returns the commits of the last SetHeld.
func (e *Evidence) GetHeldCoverage() causal.Coverage {
	held := make(causal.Coverage, len(e.held))
	for _, record := range e.held {
		held.Add(record.GetTip())
	}
	return held
}
