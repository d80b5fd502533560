package peer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/localstate"
)

// lossKey is the local key of a Loss.
const lossKey = "peer/lost-commits"

// acceptedLossKey is the local key of the Commits of every Loss that AcceptLoss has ended.
const acceptedLossKey = "peer/accepted-lost-commits"

// lostToPeerReason follows the name of the member that reported a Loss.
const lostToPeerReason = " holds commits that this node once had"

// Loss is a node's knowledge that it lacks commits that it once had. It ends when the node holds the commits that peers
// have named, has caught up with some peer, and has asked every server in reach, since a peer knows of only a part of what the node had.
type Loss struct {
	Reason string `json:"reason"`
	// Commits has the last lost commit of each epoch that a peer or a repair has named.
	Commits   []causal.Dot `json:"commits,omitempty"`
	NeedsSync bool         `json:"needs_sync"`
	// NeedsWitness is set for a backup or an empty store, which cannot name what it lacks. Only a witness then ends NeedsSync; see isWitnessLocked.
	NeedsWitness bool `json:"needs_witness,omitempty"`
	// WasEmpty is set if the store had no commit when the network started.
	WasEmpty bool `json:"was_empty,omitempty"`
	// AskedMembers are those that the node has caught up with since RecordedAt.
	AskedMembers []string `json:"asked_members,omitempty"`
	// RecordedAt is when the node last learned of a loss.
	RecordedAt time.Time `json:"recorded_at,omitzero"`
}

// RecordLostCommits durably records a Loss in a store whose Network has not started. commits are those that it is known to lack.
func RecordLostCommits(target *store.Store, reason string, commits ...causal.Dot) error {
	return recordLoss(target, Loss{Reason: reason, Commits: commits})
}

// RecordRestore is RecordLostCommits for a backup.
func RecordRestore(target *store.Store, reason string) error {
	return recordLoss(target, Loss{Reason: reason, NeedsWitness: true})
}

func recordLoss(target *store.Store, added Loss) error {
	var loss Loss
	if err := localstate.Load(target, lossKey, &loss); err != nil {
		return err
	}
	loss.Reason, loss.NeedsSync, loss.RecordedAt = cmp.Or(loss.Reason, added.Reason), true, target.GetOptions().Now().Round(0)
	loss.Commits, loss.NeedsWitness, loss.AskedMembers = append(loss.Commits, added.Commits...), loss.NeedsWitness || added.NeedsWitness, nil
	return localstate.Save(target, lossKey, loss)
}

// WithdrawLostCommits undoes RecordLostCommits with reason, unless the Loss has another cause too.
func WithdrawLostCommits(target *store.Store, reason string) error {
	var loss Loss
	if err := localstate.Load(target, lossKey, &loss); err != nil || loss.Reason != reason || len(loss.Commits) > 0 {
		return err
	}
	return target.SetLocal(lossKey, nil, true)
}

// AcceptLoss is the operator's override. It ends the Loss, and returns it, or nil if there was none.
func (n *Network) AcceptLoss() (*Loss, error) {
	var accepted *Loss
	n.step(func(time.Duration) {
		if accepted = n.endLossLocked(); accepted != nil {
			n.acceptedCommits = append(n.acceptedCommits, accepted.Commits...)
		}
	})
	if accepted == nil {
		return nil, n.saveLoss()
	}
	n.logger.Warn("an operator accepted the loss of commits", "reason", accepted.Reason)
	var commits []causal.Dot
	err := localstate.Load(n.store.Store, acceptedLossKey, &commits)
	if err == nil {
		err = localstate.Save(n.store.Store, acceptedLossKey, append(commits, accepted.Commits...))
	}
	return accepted, errors.Join(err, n.saveLoss())
}

// isLossAccepted reports whether an operator has accepted the loss of each of commits that this node lacks.
func (n *Network) isLossAccepted(commits []causal.Dot) (bool, error) {
	var acceptedTips []causal.Dot
	err := localstate.Load(n.store.Store, acceptedLossKey, &acceptedTips)
	graph := n.store.GetGraph()
	accepted := graph.Expand(acceptedTips)
	return !slices.ContainsFunc(commits, func(dot causal.Dot) bool { return !graph.Covers(dot) && !accepted.Covers(dot) }), err
}

// GetLoss returns the current Loss, or nil.
func (n *Network) GetLoss() *Loss { return n.loss.Load() }

func (n *Network) addLossLocked(reason string, commits []causal.Dot) {
	added := &Loss{Reason: reason, Commits: commits, NeedsSync: true, RecordedAt: n.getWallTime().Round(0)}
	if previous := n.loss.Load(); previous != nil {
		added.Reason, added.NeedsWitness, added.WasEmpty = previous.Reason, previous.NeedsWitness, previous.WasEmpty
		added.Commits = slices.Concat(previous.Commits, commits)
		slices.SortFunc(added.Commits, causal.Dot.Compare)
		added.Commits = slices.Compact(added.Commits)
	} else {
		added.NeedsWitness, added.WasEmpty, n.hasStartedEmpty = n.hasStartedEmpty, n.hasStartedEmpty, false
		n.reportLoss(added)
	}
	n.loss.Store(added)
}

func (n *Network) reportLoss(loss *Loss) {
	n.logger.Warn("this node has lost commits, and answers no SQL until it has them back", "reason", loss.Reason)
	if n.handleLoss != nil {
		n.handleLoss()
	}
}

// saveLoss makes the current Loss, or its absence, durable. It costs nothing if that is unchanged.
func (n *Network) saveLoss() error {
	if n.loss.Load() == n.savedLoss.Load() {
		return nil
	}
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	loss := n.loss.Load()
	if err := localstate.Save(n.store.Store, lossKey, loss); err != nil {
		return err
	}
	n.savedLoss.Store(loss)
	return nil
}
