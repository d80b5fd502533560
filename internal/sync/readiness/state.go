// Package readiness decides whether a node may answer SQL, and when it has recovered from a loss of commits.
//
// A State is immutable, and changes only through State.Apply, which does no I/O and reads no clock. Package peer supplies the events.
// journal/restore-witness.md has the reasons for the rules.
package readiness

import (
	"errors"
	"fmt"
	"time"

	"meshdb/internal/model/causal"
)

// ErrNotReady reports a node that may not answer SQL yet.
var ErrNotReady = errors.New("the node is not ready")

// State is what a running node knows of the completeness of its store.
type State struct {
	// Loss is nil unless the node has lost commits. Apply keeps the pointer unless it changes the value.
	Loss *Loss
	// Restore is nil unless the store is a backup that has not been served.
	Restore *RestoreProgress
	// HasStartedEmpty becomes the WasEmpty of the first Loss.
	HasStartedEmpty bool
	// HasAskedPeers is set by PeersAsked.
	HasAskedPeers bool
	// AcceptedCommits are the lost commits for which LossAccepted also holds when a peer names them again.
	AcceptedCommits []causal.Dot
}

// Loss is a node's knowledge that it lacks commits that it once had. It ends when the node holds the commits that peers
// have named, has caught up with some peer, and has asked every server in reach, since a peer knows of only a part of what the node had.
type Loss struct {
	Reason string `json:"reason"`
	// Commits has the last lost commit of each epoch that a peer or a repair has named.
	Commits   []causal.Dot `json:"commits,omitempty"`
	NeedsSync bool         `json:"needs_sync"`
	// NeedsWitness is set for a backup or an empty store, which cannot name what it lacks. Only a witness then ends NeedsSync; see CaughtUp.isWitness.
	NeedsWitness bool `json:"needs_witness,omitempty"`
	// IsReported is set if the Loss began with a peer's report, which can name only a part of it. It needs a witness too.
	IsReported bool `json:"is_reported,omitempty"`
	// WasEmpty is set if the store had no commit when the network started.
	WasEmpty bool `json:"was_empty,omitempty"`
	// AskedMembers are those that the node has caught up with since the Loss began.
	AskedMembers []string `json:"asked_members,omitempty"`
	// HasReturnedCommits is CaughtUp.HasReturnedCommits of any of them.
	HasReturnedCommits bool `json:"has_returned_commits,omitempty"`
	// RecordedAt is when the node last learned of a loss.
	RecordedAt time.Time `json:"recorded_at,omitzero"`
}

// RestoreProgress is how far a backup that has not been served has caught up. It has no Loss yet, so that commands can read it.
type RestoreProgress struct {
	// StartedAt is when the backup first wrote a bundle, or zero. It was restored by then.
	StartedAt time.Time
	// AskedMembers are those that it has caught up with: over a link, or by a bundle that was written after StartedAt.
	AskedMembers []string
	// HasCaughtUp is true once they include a witness.
	HasCaughtUp bool
}

// StoreCondition is the part of readiness that the store alone determines.
type StoreCondition struct {
	// Damage is the finding that makes the store unreadable, or keeps commits of this node out of it.
	Damage  error
	IsEmpty bool
}

// Check returns nil if the node may answer SQL, and otherwise store.Damage or ErrNotReady with the reason.
func (s State) Check(store StoreCondition) error {
	switch {
	case store.Damage != nil:
		return store.Damage
	case store.IsEmpty: // creating a cluster commits a database, so even its first node is empty only if its store was lost
		return fmt.Errorf("%w: its first copy is incomplete; run `meshdb join` again, or `meshdb serve` with a --peer", ErrNotReady)
	case s.Loss != nil:
		return fmt.Errorf("%w: it has lost commits (%s); sync it with a server or, if there is no other, with every full member, or run `meshdb accept-loss` to serve without them",
			ErrNotReady, s.Loss.Reason)
	case !s.HasAskedPeers:
		return fmt.Errorf("%w: it is catching up with its peers; retry shortly", ErrNotReady)
	}
	return nil
}

// HasLostCommits reports whether the node has a Loss, is still empty, or is a backup that has not caught up.
func (s State) HasLostCommits(isEmpty func() bool) bool {
	return s.Loss != nil || s.HasStartedEmpty && isEmpty() || s.Restore != nil && !s.Restore.HasCaughtUp
}

// NeedsCatchUp reports whether a CaughtUp can change s.
func (s State) NeedsCatchUp() bool {
	return s.Loss != nil && s.Loss.NeedsSync || s.Restore != nil && !s.Restore.HasCaughtUp
}
