package store

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
)

// A write has two steps, so that no writer waits for the write lock during another's fsync. Under the lock
// it goes to Pebble and becomes Store.written, on which the next writer builds. Without the lock it is synced,
// and only then becomes Store.view. The write-ahead log makes writes durable in order, so one fsync publishes
// all earlier writes too.

// unpublishedWrite is a write that Pebble holds and readers do not see.
type unpublishedWrite struct {
	view     *View
	admitted *admission
	local    *localGroup // nil unless the write is a group commit
}

// writtenGraph has the epoch records of Store.written.
type writtenGraph struct{ store *Store }

// FindRecord implements recordSource.
func (g writtenGraph) FindRecord(epoch causal.Epoch) *causal.LocatedRecord {
	if record := g.findUnpublished(epoch); record != nil {
		return record
	}
	return g.store.graph.FindRecord(epoch)
}

func (g writtenGraph) findUnpublished(epoch causal.Epoch) (record *causal.LocatedRecord) {
	g.store.viewMutex.Lock()
	defer g.store.viewMutex.Unlock()
	for _, write := range slices.Backward(g.store.unpublished) {
		if extension := write.admitted.extension; extension != nil && record == nil {
			record = extension.FindRecord(epoch)
		}
	}
	return record
}

// WatchReads implements recordSource.
func (g writtenGraph) WatchReads() func() error { return g.store.graph.WatchReads() }

// readLatestEpochs calls read with the epochs of the latest view.
func (s *Store) readLatestEpochs(read func(epochstore.Reader) error) error {
	s.viewMutex.Lock()
	if s.isViewReleased {
		s.viewMutex.Unlock()
		return ErrClosed
	}
	view := s.view.Retain()
	s.viewMutex.Unlock()
	defer view.Release()
	return read(epochstore.Reader{State: view.state.State})
}

// commitLocked writes batch and tables atomically with the admission's metadata; after is the resulting state.
// The caller holds the write lock, and releases it with unlockAndPublish.
func (s *Store) commitLocked(batch *pebble.Batch, tables *kv.Ingestion, admitted *admission, after derive.State, local *localGroup) error {
	next, err := admitted.write(batch, s.written, after)
	if err != nil {
		return err
	}
	writer := disk.WriterCommit
	if admitted.isCollection {
		writer = disk.WriterMaintenance
	}
	if err := s.database.Disk.CheckBatch(writer, batch); err != nil {
		return err
	}
	var ingested *kv.State
	if tables != nil && len(tables.Paths) > 0 {
		ingested = &after.State
	}
	defer func() {
		if cause := recover(); cause != nil { // Pebble can hold a write that no view has
			disk.StopProcess(fmt.Errorf("panic while writing a commit: %v\n%s", cause, debug.Stack()))
		}
	}()
	s.recentWrites.addWrite(batch, ingested != nil)
	if err := s.database.RecordWrites(batch, ingested, isVisibleEntry); err != nil {
		return err
	}
	if ingested == nil {
		err = s.database.CommitBatch(batch)
	} else {
		err = disk.MarkFull(tables.Commit(batch))
	}
	if err != nil {
		s.database.CancelWrites()
		return err
	}
	if !admitted.lastLocal.IsZero() {
		s.localEpoch.Store(uint64(admitted.lastLocal.Epoch))
		s.confirmations.track(admitted.lastLocal)
		s.database.Disk.Tracker.SetLastCommit(admitted.lastLocal)
	}
	s.database.Disk.Tracker.SetCounts(next.commitCount, next.localWriteCount)
	s.reportWriteLocked(after, &next, tables != nil)
	s.conflictLog = s.conflictLog.appendWrite(s.written.state, after, ingested != nil)
	s.setWrittenLocked(unpublishedWrite{s.newView(after, next), admitted, local})
	return nil
}

// setWrittenLocked takes over the reference to write.view. The caller holds the write lock.
func (s *Store) setWrittenLocked(write unpublishedWrite) {
	s.written.Release()
	s.written = write.view.Retain()
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.unpublished = append(s.unpublished, write)
	if write.local != nil && s.isMerging {
		s.concurrentGroups = append(s.concurrentGroups, write.local)
	}
}

// unlockAndPublish releases the write lock, and returns once everything that its holder wrote or read is durable
// and visible. A refusal waits too: it reveals the write that caused it, and a retry must see that write.
func (s *Store) unlockAndPublish() {
	written := s.written.Retain()
	defer written.Release()
	s.writeLock.release()
	s.publish(written)
}

// publish makes the writes through target durable, and then visible.
func (s *Store) publish(target *View) {
	s.viewMutex.Lock()
	isPublished := s.countWritesThroughLocked(target) == 0
	s.viewMutex.Unlock()
	if isPublished {
		return
	}
	s.database.SyncLog()
	for _, superseded := range s.advanceView(target) {
		close(superseded.superseded)
		superseded.Release()
	}
}

func (s *Store) countWritesThroughLocked(target *View) int {
	return 1 + slices.IndexFunc(s.unpublished, func(write unpublishedWrite) bool { return write.view == target })
}

// advanceView makes target the latest view, unless a later one is. The graph changes in the same critical
// section, so that a view acquired after reading the graph holds all of the graph's commits, and the reverse.
func (s *Store) advanceView(target *View) (superseded []*View) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	writeCount := s.countWritesThroughLocked(target)
	for _, write := range s.unpublished[:writeCount] {
		superseded, s.view = append(superseded, s.view), write.view
		if extension := write.admitted.extension; extension != nil {
			s.epochs.Publish(extension, write.view.summary.paths)
		}
		s.log.NotifyAppend(write.admitted.LogEntries)
	}
	s.unpublished = slices.Delete(s.unpublished, 0, writeCount)
	return superseded
}

// refreshView publishes the same commit set again, so that readers see a reorganized log.
func (s *Store) refreshView(ctx context.Context) error {
	if err := s.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.unlockAndPublish()
	s.refreshViewLocked()
	return nil
}

func (s *Store) refreshViewLocked() {
	s.setWrittenLocked(unpublishedWrite{view: s.newView(s.written.state, s.written.summary), admitted: new(admission)})
}
