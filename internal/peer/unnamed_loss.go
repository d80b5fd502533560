package peer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meshdb/internal/store"
)

// This file decides when a Loss ends whose commits have no known IDs. Any member can be their only holder, so the node must catch up
// with each. It has no links to the laptops of other servers, so catching up with another server replaces that.

// RestoreProgress is how far commands have caught up a backup that has not been served. It has no Loss yet, so that they can read it.
type RestoreProgress struct {
	// StartedAt is when the backup first wrote a bundle, or zero. It was restored by then.
	StartedAt     time.Time `json:"started_at,omitzero"`
	SyncedMembers []string  `json:"synced_members,omitempty"`
}

// RecordUnnamedLoss is RecordLostCommits for a store that can also lack commits whose IDs it does not know.
func RecordUnnamedLoss(target *store.Store, reason string, progress RestoreProgress) error {
	return recordLoss(target, reason, func(loss *Loss) {
		loss.HasUnnamedCommits, loss.SyncedMembers = true, progress.SyncedMembers
		loss.NeedsSync = loss.NeedsSync || len(progress.SyncedMembers) == 0
	})
}

// recordRestoreStart sets RestoreProgress.StartedAt, unless it is set.
func (n *Network) recordRestoreStart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.restore != nil && n.restore.StartedAt.IsZero() {
		n.restore.StartedAt = n.getWallTime().Round(0)
	}
}

// addSyncedMemberLocked records that this node shows all that member did at some time after the Loss or the restore.
func (n *Network) addSyncedMemberLocked(member string) {
	if member == n.identity.GetName() {
		return
	}
	if n.restore != nil && !slices.Contains(n.restore.SyncedMembers, member) {
		n.restore.SyncedMembers = append(n.restore.SyncedMembers, member)
	}
	if loss := n.loss.Load(); loss != nil && loss.HasUnnamedCommits && !slices.Contains(loss.SyncedMembers, member) {
		updated := *loss
		updated.SyncedMembers = append(slices.Clone(loss.SyncedMembers), member)
		n.loss.Store(&updated)
	}
}

// listPossibleHolders returns the members other than self that loss still waits for, in no order.
func (m *membership) listPossibleHolders(loss *Loss, self string) (names []string) {
	if !loss.HasUnnamedCommits || slices.ContainsFunc(loss.SyncedMembers, func(name string) bool { return m.addresses[name] != "" }) {
		return nil
	}
	for name := range m.newest {
		if name != self && !slices.Contains(loss.SyncedMembers, name) && !m.isRevoked(name) {
			names = append(names, name)
		}
	}
	return names
}

// hasPossibleHolderLocked reports whether loss still waits for a member. A sync can bring enrolments, so it also
// returns true until the membership of the latest view is loaded.
func (n *Network) hasPossibleHolderLocked(loss *Loss) bool {
	if !loss.HasUnnamedCommits {
		return false
	}
	view := n.store.AcquireView()
	defer view.Release()
	for _, members := range []*membership{n.enforced, n.membership.Load()} {
		if members.settingsGeneration == view.GetSettingsGeneration() {
			return len(members.listPossibleHolders(loss, n.identity.GetName())) > 0
		}
	}
	return true
}

// saveLossAfterSync is saveLoss, after ending a Loss that waits only for the membership which the sync has changed.
func (n *Network) saveLossAfterSync() error {
	if n.loss.Load() != nil {
		if _, err := n.getMembership(); err != nil {
			return err
		}
		n.step(func(time.Duration) { n.updateLossLocked() })
	}
	return n.saveLoss()
}

// describeHolders names the members with which an operator should sync the node to end loss.
func (n *Network) describeHolders(loss *Loss) string {
	const maxListedCount = 5
	names := n.membership.Load().listPossibleHolders(loss, n.identity.GetName())
	if len(names) == 0 {
		return "a member that holds them"
	}
	if slices.Sort(names); len(names) > maxListedCount {
		names = append(names[:maxListedCount], fmt.Sprintf("and %d more", len(names)-maxListedCount))
	}
	return fmt.Sprintf("another server that has --advertise or with each member that can hold them (%s)", strings.Join(names, ", "))
}
