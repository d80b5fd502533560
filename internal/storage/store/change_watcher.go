package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
)

// ChangeWatcher follows the rows that a store's writes change, for an index that is kept outside those writes.
type ChangeWatcher interface {
	// StartWrite returns the observer of a write that is about to be computed, and can still fail.
	StartWrite() derive.Observer
	// FinishWrite is called under the write lock for each write that adds commits, before a view with commitCount commits shows it. observer is
	// nil if the write had none.
	FinishWrite(observer derive.Observer, commitCount uint64)
	// ObserveRewrite is called instead for a merge job that adds no commit. It can change how rows are stored, as a collection does.
	ObserveRewrite()
}

// SetChangeWatcher replaces the store's watcher. When it returns, every write that was not reported to watcher is in the latest view.
func (s *Store) SetChangeWatcher(ctx context.Context, watcher ChangeWatcher) error {
	if err := s.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.unlockAndPublish()
	s.watcher.Store(&watcher)
	return nil
}

// observeState returns state with the observer of a new write.
func (s *Store) observeState(state derive.State) derive.State {
	state.SideEffects = new(derive.SideEffects)
	if watcher := s.watcher.Load(); watcher != nil {
		state.Observer = (*watcher).StartWrite()
	}
	return state
}

func (s *Store) reportWriteLocked(after derive.State, next *summary, isMergeJob bool) {
	if watcher := s.watcher.Load(); watcher != nil && next.commitCount != s.written.summary.commitCount {
		(*watcher).FinishWrite(after.Observer, next.commitCount)
	} else if watcher != nil && isMergeJob {
		(*watcher).ObserveRewrite()
	}
}

// WriteScopeIndex applies writes atomically. All their spaces are of the scope index, which no view reads. A crash can undo the last writes
// since SyncScopeIndex, latest first.
func (s *Store) WriteScopeIndex(ctx context.Context, writes kv.Layer) error {
	entryCount, byteCount := writes.Measure()
	if entryCount == 0 {
		return nil
	} else if err := s.database.Disk.CheckSpace(disk.WriterScopeExport, byteCount); err != nil {
		return err
	}
	defer s.countWorkingSetChanges(nil, writes)
	batch := s.database.NewBatch()
	defer batch.Close()
	if entryCount <= s.options.MaxBatchEntryCount && byteCount <= maxBatchByteCount {
		if err := cmp.Or(writes.WriteTo(batch), s.database.Disk.CheckBatch(disk.WriterMaintenance, batch)); err != nil {
			return err
		}
		return s.database.CommitBatch(batch)
	}
	// In the write-ahead log, so many entries would delay the fsyncs of local commits.
	tables := &kv.Ingestion{Database: s.database, IsUncompressed: true}
	defer tables.RemoveFiles()
	if err := tables.WriteLayer(concurrent.Pool{Context: ctx, Size: s.options.WorkerCount}, writes); err != nil {
		return err
	} else if err := tables.AvoidSyncs(); err != nil {
		return err
	} else if err := s.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.unlockAndPublish()
	return disk.MarkFull(tables.Commit(batch))
}

// SyncScopeIndex makes every finished WriteScopeIndex durable.
func (s *Store) SyncScopeIndex() { s.database.SyncLog() }

// DeleteScopeIndex empties the spaces in cleared and applies writes, atomically and durably.
func (s *Store) DeleteScopeIndex(cleared []kv.Space, writes kv.Layer) error {
	defer s.countWorkingSetChanges(cleared, writes)
	return s.commitDurably(func(batch *pebble.Batch) (err error) {
		for _, target := range cleared {
			err = errors.Join(err, target.DeleteAll(batch))
		}
		return errors.Join(err, writes.WriteTo(batch))
	})
}

// ReadScopeIndex returns a state that shows every finished WriteScopeIndex.
func (s *Store) ReadScopeIndex() kv.State { return kv.State{Snapshot: s.database} }
