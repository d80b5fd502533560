package peer

import (
	"errors"
	"time"

	"meshdb/internal/sync/readiness"
)

// GetReadiness returns the current state. It takes no lock, and also works after Close.
func (n *Network) GetReadiness() *readiness.State { return n.readiness.Load() }

// GetLoss returns the current Loss, or nil.
func (n *Network) GetLoss() *readiness.Loss { return n.GetReadiness().Loss }

// CheckReady returns nil if the node may answer SQL, and otherwise the reason.
func (n *Network) CheckReady(condition readiness.StoreCondition) error {
	if err := n.GetReadiness().Check(condition); err != nil {
		return err
	}
	// A node that has answered must not find the Loss again after a crash. After a failure, saveStateInBackground retries.
	_ = n.saveLoss()
	return nil
}

// applyReadinessEventLocked makes every change of n.readiness after Start.
func (n *Network) applyReadinessEventLocked(event readiness.Event) {
	before := n.GetReadiness()
	after := before.Apply(event)
	n.readiness.Store(&after)
	if after.Loss == nil || after.Loss.NeedsSync {
		n.isAskingServers = false
	}
	if before.Loss == nil && after.Loss != nil {
		n.recordLostWrites()
		n.reportLoss(after.Loss)
	} else if before.Loss != nil && after.Loss == nil {
		// A peer that waits for a witness learns of the end from the greeting of a new link.
		for link, c := range n.connections {
			if c.hasPeerLostCommits && !c.isOneShot && !c.isPeerTemporary {
				n.machine.Abort(link, errLinkReplaced)
			}
		}
		n.updateDialersLocked()
	}
}

// AcceptLoss is the operator's override. It ends the Loss, and returns it, or nil if there was none.
func (n *Network) AcceptLoss() (*readiness.Loss, error) {
	var accepted *readiness.Loss
	n.step(func(time.Duration) {
		accepted = n.GetLoss()
		n.applyReadinessEventLocked(readiness.LossAccepted{})
	})
	if accepted == nil {
		return nil, n.saveLoss()
	}
	n.logger.Warn("an operator accepted the loss of commits", "reason", accepted.Reason)
	return accepted, errors.Join(readiness.SaveAcceptedLoss(n.store, accepted), n.saveLoss())
}

// recordLostWrites follows a peer's report of a loss.
func (n *Network) recordLostWrites() {
	if n.isTemporary {
		return
	}
	if err := n.store.GetTimeline().RecordLoss(); err != nil {
		n.logger.Warn("recording that the store lacks writes failed", "error", err)
	}
}

func (n *Network) reportLoss(loss *readiness.Loss) {
	n.logger.Warn("this node has lost commits, and answers no SQL until it has them back", "reason", loss.Reason)
	if n.handleLoss != nil {
		n.handleLoss()
	}
}

// saveLoss makes the current Loss, or its absence, durable. It costs nothing if that is unchanged.
func (n *Network) saveLoss() error {
	if n.GetLoss() == n.savedLoss.Load() {
		return nil
	}
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	loss := n.GetLoss()
	if n.listener == nil && loss == nil {
		if err := readiness.SetServerCheck(n.store, true); err != nil {
			return err
		}
	}
	if err := readiness.SaveLoss(n.store, loss); err != nil {
		n.savedLoss.Store(new(readiness.Loss)) // the end of the Loss must remove the mark too
		return errors.Join(err, n.setUnsavedLossMark(loss != nil))
	} else if err := n.setUnsavedLossMark(false); err != nil {
		return err
	}
	n.savedLoss.Store(loss)
	return nil
}
