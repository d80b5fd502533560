package peer

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/readiness"
)

// loadState reads what saveState wrote.
func (n *Network) loadState(restore *readiness.RestoreProgress) (err error) {
	loss, lossErr := readiness.LoadLoss(n.store)
	acceptedCommits, acceptedErr := readiness.LoadAcceptedCommits(n.store)
	needsServerCheck, checkErr := readiness.NeedsServerCheck(n.store)
	wasCopied, copyErr := readiness.WasCopied(n.store)
	n.wasCopied, n.isCheckingServers = wasCopied, needsServerCheck && n.listener != nil
	var reports []*contactReport
	source := n.store
	n.contacts, err = loadContacts(source)
	err = errors.Join(err, acceptedErr, checkErr, copyErr, n.recordPastDisconnects(), n.loadRestoreRefusal())
	err = errors.Join(err, lossErr, localstate.Load(source, syncStatusKey, &n.syncStatus), localstate.Load(source, reportsKey, &reports))
	err = errors.Join(err, localstate.Load(source, reachabilityKey, &n.reachability), localstate.Load(source, awaitedKey, &n.awaited), n.loadUnreceived())
	n.savedAwaited = maps.Clone(n.awaited)
	n.syncStatus.markDisconnected()
	n.savedSyncStatus = n.syncStatus
	n.savedLoss.Store(loss)
	if unsaved := n.loadUnsavedLoss(); unsaved != nil {
		loss = cmp.Or(loss, unsaved)
		n.savedLoss.Store(new(readiness.Loss)) // it equals no state, so saveLoss writes the next and removes the mark
	}
	n.readiness.Store(&readiness.State{Loss: loss, Restore: restore, HasStartedEmpty: source.IsEmpty(), AcceptedCommits: acceptedCommits})
	if loss != nil {
		n.reportLoss(loss)
	}
	for _, report := range reports {
		n.reports.put(report)
	}
	n.savedReportNumber = n.reports.lastNumber
	return err
}

// saveState stores what has changed of the network's state, except the reports.
func (n *Network) saveState() error {
	return errors.Join(n.saveLoss(), n.saveSyncStatus(), n.saveAwaited(), n.saveContacts())
}

// saveStateInBackground calls saveState after each signal of stateChanged, and saves everything periodically.
func (n *Network) saveStateInBackground() {
	ticker := time.NewTicker(stateSaveInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ticker.C:
			n.logPartialItemFailure(n.removeOldPartialItems())
			n.maintainScopes()
			err = n.saveReports()
		case <-n.stateChanged:
		case <-n.lifetime.Done():
			return
		}
		if err := errors.Join(err, n.saveState()); err != nil {
			n.logger.Warn("saving the sync state failed", "error", err)
		}
	}
}

// sampleState updates what depends on elapsed time rather than on a message.
func (n *Network) sampleState() {
	for sampledAt := time.Now(); concurrent.Sleep(n.lifetime, sampleInterval) == nil; sampledAt = time.Now() {
		n.step(func(time.Duration) {
			// Round drops the monotonic reading, which stops while the computer sleeps.
			if time.Since(sampledAt.Round(0)) > 3*sampleInterval {
				n.machine.ProbeLinks()
			}
			if n.referral.address != "" {
				n.updateDialersLocked()
			}
		})
		diskFault := n.findDiskFault()
		n.step(func(now time.Duration) {
			for _, c := range n.connections {
				n.enforceScopeLocked(c)
			}
			n.sendRelayStatusLocked(diskFault)
			n.updateSyncStatusLocked()
			n.sendingRate.addSample(now, n.syncStatus.Sending.DoneBytes)
			n.receivingRate.addSample(now, n.syncStatus.Receiving.DoneBytes)
			n.exchangeReportsLocked(now)
		})
	}
}
