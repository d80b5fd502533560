package peer

import "time"

// RestoreProgress is how far a backup that has not been served has caught up. It has no Loss yet, so that commands can read it.
type RestoreProgress struct {
	// StartedAt is when the backup first wrote a bundle, or zero. It was restored by then.
	StartedAt time.Time
	// AskedMembers are those that it has caught up with: over a link, or by a bundle that was written after StartedAt.
	AskedMembers []string
	// HasCaughtUp is true once they include a witness.
	HasCaughtUp bool
}

// recordRestoreCatchUpLocked is recordCatchUpLocked for a backup that has not been served.
func (n *Network) recordRestoreCatchUpLocked(source catchUpSource) {
	if n.restore != nil && !n.restore.HasCaughtUp {
		n.restore.AskedMembers = addMember(n.restore.AskedMembers, source.member)
		n.restore.HasCaughtUp = n.isWitnessLocked(source, n.restore.AskedMembers)
	}
}

// recordRestoreStart sets RestoreProgress.StartedAt, unless it is set.
func (n *Network) recordRestoreStart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.restore != nil && n.restore.StartedAt.IsZero() {
		n.restore.StartedAt = n.getWallTime().Round(0)
	}
}
