package peer

import "time"

// RestoreProgress is how far bundles have caught up a backup that has not been served. It has no Loss yet, so that commands can read it.
type RestoreProgress struct {
	// StartedAt is when the backup first wrote a bundle, or zero. It was restored by then.
	StartedAt time.Time
	// HasCaughtUp is true once it has applied a bundle that was written after StartedAt.
	HasCaughtUp bool
}

// recordRestoreStart sets RestoreProgress.StartedAt, unless it is set.
func (n *Network) recordRestoreStart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.restore != nil && n.restore.StartedAt.IsZero() {
		n.restore.StartedAt = n.getWallTime().Round(0)
	}
}
