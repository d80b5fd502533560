package valuesync

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/valuestore"
)

// missingSet has the values that a server references and lacks.
type missingSet struct {
	values map[valuestore.Key]*missingValue
	totals valuestore.Totals
	// Scans are numbered from 1.
	lastStartedScan, lastCompletedScan uint64
}

type missingValue struct {
	clock  causal.Clock
	commit causal.Dot
	// scanNumber is missingSet.lastStartedScan when a reference was last reported.
	scanNumber uint64
	// isAdopted is set by the first adoptIfWriterIsRevoked, whose pin can report the arrival again.
	isAdopted bool
}

// listNewest returns the keys of the values, newest first.
func (m *missingSet) listNewest() []valuestore.Key {
	return slices.SortedFunc(maps.Keys(m.values), func(left, right valuestore.Key) int { return cmp.Compare(m.values[right].clock, m.values[left].clock) })
}

func (e *Exchange) isMissing(key valuestore.Key) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.missing.values[key] != nil
}

// CountMissingByWriter returns, for each member, the number of values that it wrote and this server lacks.
func (e *Exchange) CountMissingByWriter() map[string]int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	counts := map[string]int64{}
	for _, missing := range e.missing.values {
		writer, _ := e.replica.FindWriter(missing.commit)
		counts[writer]++
	}
	return counts
}

// AddReferences makes a server fetch the values of references that a merge has brought.
func (e *Exchange) AddReferences(references []Reference) {
	if !e.self.IsServer {
		return
	}
	// A sweep that is running has not seen these references.
	lease := e.values.NewLease()
	defer lease.Release()
	lacking := slices.DeleteFunc(slices.Clone(references), func(reference Reference) bool {
		lease.Add(reference.Key)
		return e.values.Has(reference.Key)
	})
	if len(lacking) == 0 {
		return
	}
	e.update(func() {
		for _, reference := range lacking {
			e.addMissingLocked(reference)
		}
		for _, link := range e.links {
			link.startDownloadsLocked()
		}
	})
	for _, reference := range lacking {
		if e.values.Has(reference.Key) { // it has arrived meanwhile
			e.recordArrival(reference.Key)
		}
	}
}

func (e *Exchange) addMissingLocked(reference Reference) {
	if known := e.missing.values[reference.Key]; known != nil {
		known.scanNumber, known.commit = e.missing.lastStartedScan, cmp.Or(reference.Commit, known.commit)
		return
	}
	e.missing.values[reference.Key] = &missingValue{clock: reference.Clock, commit: reference.Commit, scanNumber: e.missing.lastStartedScan}
	e.missing.totals.Add(reference.Key)
	for _, link := range e.links {
		if _, isOffered := link.peerOffers[reference.Key]; isOffered {
			link.addHeldLocked(reference.Key)
		} else if link.peer.IsServer {
			link.supply.unqueried = append(link.supply.unqueried, reference.Key)
		}
	}
}

func (e *Exchange) removeMissingLocked(key valuestore.Key) {
	if removed := e.missing.values[key]; removed != nil {
		delete(e.missing.values, key)
		e.missing.totals.Subtract(key)
		for _, link := range e.links {
			delete(link.supply.held, key)
			delete(link.supply.retryDelays, key)
		}
	}
}

// recordArrival makes a server tell the other servers, and the peers that offered it, of a value that has become durable.
func (e *Exchange) recordArrival(key valuestore.Key) {
	if !e.self.IsServer {
		return
	}
	e.recordHeld(key)
	e.adoptIfWriterIsRevoked(key)
	for _, link := range e.listLinks(func(*Link) bool { return true }) {
		wasOffered, err := link.closeOffer(key)
		if link.logFailure(err); wasOffered || link.peer.IsServer {
			link.sendArrival(key)
		}
	}
	// This can complete a sync, so it follows the messages.
	e.update(func() { e.removeMissingLocked(key) })
}

// adoptIfWriterIsRevoked is AdoptValues for a missing value that arrives after the revocation of its writer.
func (e *Exchange) adoptIfWriterIsRevoked(key valuestore.Key) {
	var writer string
	e.mutex.Lock()
	if missing := e.missing.values[key]; missing != nil && !missing.isAdopted {
		writer, _ = e.replica.FindWriter(missing.commit)
		missing.isAdopted = true
	}
	if e.mutex.Unlock(); writer == "" || !e.replica.IsRevoked(writer) {
		return
	}
	lease := e.values.NewLease()
	defer lease.Release()
	if err := lease.Pin(key); err != nil {
		e.logger.Warn("pinning a lazy value of a revoked member failed", "member", writer, "error", err)
	}
}

// WatchLocalWrites makes a server notice, until ctx ends, the missing values that are written here. It starts with a scan.
func (e *Exchange) WatchLocalWrites(ctx context.Context) {
	if _, err := e.updateHeldRecords(ctx); err != nil && ctx.Err() == nil {
		e.logger.Warn("listing the missing lazy values failed", "error", err)
	}
	for lastNumber := uint64(0); e.self.IsServer; {
		pins, pinsChanged := e.values.ListPins(lastNumber)
		for _, pin := range pins {
			if lastNumber = pin.Number; e.isMissing(pin.Key) && e.values.Has(pin.Key) {
				e.recordArrival(pin.Key)
			} else if pin.State == valuestore.PinUnconfirmed && e.values.Has(pin.Key) {
				e.recordHeld(pin.Key)
			}
		}
		select {
		case <-pinsChanged:
		case <-ctx.Done():
			return
		}
	}
}

// scanOnce returns once a server knows the missing values that it had at its start.
func (e *Exchange) scanOnce(ctx context.Context) error { return e.scanAfter(ctx, 0) }

// Rescan makes a server's missing values those of the latest view.
func (e *Exchange) Rescan(ctx context.Context) error {
	e.mutex.Lock()
	lastStarted := e.missing.lastStartedScan
	e.mutex.Unlock()
	return e.scanAfter(ctx, lastStarted)
}

// scanAfter returns once a scan with a number above scanNumber is complete. Concurrent callers share one.
func (e *Exchange) scanAfter(ctx context.Context, scanNumber uint64) error {
	isComplete := func() bool {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return e.missing.lastCompletedScan > scanNumber
	}
	if !e.self.IsServer || isComplete() {
		return nil
	}
	select {
	case e.scanSlot <- struct{}{}:
		defer func() { <-e.scanSlot }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if isComplete() {
		return nil
	}
	e.update(func() {
		e.missing.lastStartedScan++
		for _, missing := range e.missing.values {
			// A merge reports its references before a view shows them.
			if _, isApplied := e.replica.FindWriter(missing.commit); !isApplied {
				missing.scanNumber = e.missing.lastStartedScan
			}
		}
	})
	var lacking []Reference
	addIfLacking := func(reference Reference) {
		if !e.values.Has(reference.Key) {
			lacking = append(lacking, Reference{Key: reference.Key, Clock: reference.Clock, Commit: reference.Commit})
		}
	}
	err := e.replica.ScanReferences(ctx, true, addIfLacking)
	if err == nil && e.replica.UsesLazyValues() {
		e.scanBranchBases(ctx, addIfLacking)
		err = ctx.Err()
	}
	if e.AddReferences(lacking); err != nil {
		return err
	}
	e.update(func() {
		e.missing.lastCompletedScan = e.missing.lastStartedScan
		for key, missing := range e.missing.values {
			if missing.scanNumber < e.missing.lastCompletedScan {
				e.removeMissingLocked(key)
			}
		}
	})
	return nil
}
