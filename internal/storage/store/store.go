// Package store keeps a node's rows, indexes, conflicts and commit log in Pebble.
//
// Invariants:
//   - Rows, indexes and conflicts are a function of the applied commit set. One pipeline maintains them
//     for local and remote commits (package derive).
//   - Readers see only a View, which is published after its commits are durable. Pebble itself shows a
//     write before its fsync, and only the holder of the write lock reads that (publication.go).
//   - Small local commits hold the write lock for one group commit (group_commit.go). Everything else is
//     a merge job, which holds it only to install its result (merge_job.go).
//
// The lock order is collection lock, merge lock, the log's rewrite mutex, exclusive gate, write lock, view mutex.
package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/migration"
	"meshdb/internal/storage/retentionclock"
)

// Store is one node's database, or one branch's. It is safe for concurrent use.
type Store struct {
	options  Options
	database *kv.DB
	epochs   *epochstore.Live
	graph    *causal.Graph // of epochs
	format   migration.Format
	// migratedFormatVersion is the result of GetMigratedFormatVersion.
	migratedFormatVersion uint64
	clusterVersion        atomic.Pointer[clusterVersionEntry]

	collectionLock, mergeLock, writeLock lock
	// lastPins is guarded by collectionLock.
	lastPins pinFingerprint
	// exclusiveGate is held for writing by an exclusive transaction, and for reading by other small commits.
	exclusiveGate sync.RWMutex
	// reservedRows is set while a transaction of BeginRetry runs.
	reservedRows atomic.Pointer[expectedRows]

	queueMutex sync.Mutex
	queue      []*localCommit

	written *View // the last write, durable or not; guarded by the write lock
	// recordedScope caches the node's last setting with ScopeAuthorPrefix; guarded by the write lock.
	recordedScope    *string
	watcher          atomic.Pointer[ChangeWatcher]
	lazyValueWatcher atomic.Pointer[func(LazyValue)]
	newOwnerFinder   atomic.Pointer[func(*View) (OwnerFinder, error)]
	// conflictLog is that of written.
	conflictLog  *conflictLogEntry
	recentWrites recentWrites

	viewMutex        sync.Mutex
	view             *View              // the last durable write
	unpublished      []unpublishedWrite // the writes after view, through written
	isViewReleased   bool               // by Close
	isMerging        bool
	concurrentGroups []*localGroup
	openViews        sync.WaitGroup

	openViewMutex  sync.Mutex
	openViewSet    map[*View]struct{}
	lastViewNumber uint64

	hasOtherWriter atomic.Bool // see mayCollide
	evictedInserts evictedInserts
	localEpoch     atomic.Uint64 // zero until this process commits
	clock          atomic.Uint64
	clockOffset    atomic.Int64 // see SetClockOffset
	randomMutex    sync.Mutex
	confirmations  confirmations
	age            retentionclock.Clock
	timeline       *arrivallog.Timeline
	log            *commitlog.Log
	readerCache    sync.Map
	cleanup        atomic.Pointer[func() error]

	// localWriteCount counts the calls of SetLocalBeforeCommit, and syncedLocalWriteCount those that SyncLocal has covered.
	localWriteCount, syncedLocalWriteCount atomic.Uint64

	lifetime       context.Context // ends when Close is called
	stopBackground context.CancelFunc
	background     sync.WaitGroup
}

// Open opens the store in options.Directory, or creates an empty one, and recovers from a crash.
func Open(options Options) (*Store, error) {
	options = options.withDefaults()
	opened, err := openOnce(options)
	if errors.Is(err, errRebuildFailed) {
		// The failed read is recorded now, so this attempt first corrects the flipped bits.
		return openOnce(options)
	}
	return opened, err
}

func openOnce(options Options) (*Store, error) {
	ctx, cancel := context.WithCancel(context.Background())
	database, err := kv.Open(kv.Options{
		Directory: options.Directory, FileSystem: options.FileSystem, Logger: options.Logger, CacheBytes: options.CacheBytes, CacheOwner: options.getCacheOwner(),
		LookupCacheBytes: options.LookupCacheBytes,
	}, ctx.Done())
	if err != nil {
		cancel()
		return nil, fmt.Errorf("opening store %s: %w", options.Directory, err)
	}
	s := &Store{
		options: options, database: database,
		collectionLock: newLock(ctx), mergeLock: newLock(ctx), writeLock: newLock(ctx), lifetime: ctx, stopBackground: cancel,
	}
	options.Values.guard.CompareAndSwap(nil, database.Disk)
	needsRebuild, err := s.loadAndRepair()
	if err != nil {
		cancel()
		return nil, errors.Join(fmt.Errorf("opening store %s: %w", options.Directory, err), database.Close())
	}
	if needsRebuild {
		if err := s.rebuildDerivedData(); err != nil {
			return nil, errors.Join(fmt.Errorf("opening store %s: %w", options.Directory, s.explainRebuildError(err)), s.Close())
		}
	}
	if !options.DisableBackgroundWork {
		database.StartLookupMaintenance()
		s.background.Go(func() { s.runSealer(ctx) })
		s.background.Go(func() { s.runRepairs(ctx) })
		s.background.Go(func() { s.runAgeClock(ctx) })
	}
	return s, nil
}

func (s *Store) load() error {
	if err := s.database.LoadPendingRebuilds(); err != nil {
		return err
	}
	source := derive.State{State: kv.State{Snapshot: s.database}}
	loadedSummary, summaryErr := loadSummary(s.database)
	s.epochs = epochstore.NewLive(loadedSummary.paths, s.readLatestEpochs)
	s.graph = s.epochs.Graph
	counts, countsErr := loadTableCounts(source)
	schemaRecords, schemaErr := LoadSchemaRecords(source)
	log, logErr := commitlog.Open(s.database, s.graph, s.options.WorkerCount)
	var arrivalErr error
	loadedSummary.lastArrival, arrivalErr = arrivallog.LoadLast(s.database, loadedSummary.getCommitSet(), s.options.Now)
	if err := errors.Join(summaryErr, arrivalErr, countsErr, schemaErr, logErr, s.confirmations.load(source.State), s.openTimeline()); err != nil {
		return err
	}
	if err := s.age.Load(s.database, s.graph, s.options.GetUptime); err != nil {
		return err
	}
	s.log = log
	s.database.Disk.Tracker.SetLastCommit(loadedSummary.lastLocal)
	s.database.Disk.Tracker.SetCounts(loadedSummary.commitCount, loadedSummary.localWriteCount)
	s.view = s.newView(derive.State{Catalog: schema.NewCatalog().Replay(schemaRecords), Counts: counts}, loadedSummary)
	s.written = s.view.Retain()
	if len(s.ListUnconfirmed()) > 0 {
		s.trackReceivedOwnCommits()
	}
	return nil
}

// Close fails later writes with ErrClosed, and waits for running writes and for every view and
// transaction to be released. No other method may be called afterwards.
func (s *Store) Close() error {
	s.stopBackground()
	s.background.Wait()
	s.collectionLock.drain()
	s.mergeLock.drain()
	s.writeLock.drain()
	s.publish(s.written)
	s.written.Release()
	s.viewMutex.Lock()
	s.isViewReleased = true
	s.viewMutex.Unlock()
	s.view.Release()
	s.openViews.Wait()
	return s.database.Close()
}

// GetGraph returns the live graph of the durable commit set. The caller must not update it.
func (s *Store) GetGraph() *causal.Graph { return s.graph }

// GetOptions returns the store's options, with defaults filled in.
func (s *Store) GetOptions() Options { return s.options }

// ReleaseMemory empties the store's caches and memtables, for a process that has become idle.
func (s *Store) ReleaseMemory(ctx context.Context) {
	s.readerCache.Clear()
	s.log.ReleaseMemory()
	s.epochs.ReleaseMemory()
	s.database.ReleaseMemory(ctx)
}

// GetReaderCache returns a map in which other packages cache what they derive from the store. ReleaseMemory empties it.
func (s *Store) GetReaderCache() *sync.Map { return &s.readerCache }

// GetDisk returns the guard of the store's free space.
func (s *Store) GetDisk() *disk.Guard { return s.database.Disk }

// NewStagingPath returns an unused path for a temporary file, which the next start deletes.
func (s *Store) NewStagingPath(extension string) string { return s.database.NewStagingPath(extension) }

// NewBlockFile returns an empty temporary file.
func (s *Store) NewBlockFile() *extsort.File { return &extsort.File{Directory: s.database} }

// NewRecordSorter returns a sorter that spills to temporary files.
func (s *Store) NewRecordSorter(maxBytes int) *extsort.Sorter {
	return s.database.NewRecordSorter(maxBytes)
}

// ShrinkCache lends the memory of the block cache to a large merge, until restore is called.
func (s *Store) ShrinkCache() (restore func()) { return s.database.ShrinkCache() }

// GetDatabase returns the database under the store, for tests and experiments that damage or measure it. The linter refuses other uses.
func (s *Store) GetDatabase() *kv.DB { return s.database }

// GetLog returns the commit log.
func (s *Store) GetLog() *commitlog.Log { return s.log }

// GetLifetime returns a context that ends when Close is called.
func (s *Store) GetLifetime() context.Context { return s.lifetime }
