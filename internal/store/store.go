// Package store keeps a node's rows, indexes, conflicts and commit log in Pebble.
//
// Invariants:
//   - Rows, indexes and conflicts are a function of the applied commit set. One pipeline maintains them
//     for local and remote commits (pipeline.go).
//   - Readers see only a View, which is published after its commits are durable. Pebble itself shows a
//     write before its fsync, and only the holder of the write lock reads that (publication.go).
//   - Small local commits hold the write lock for one group commit (group_commit.go). Everything else is
//     a merge job, which holds it only to install its result (merge_job.go).
//   - A large merge job folds in steps, through files, and holds only those steps' rows (stepped_fold.go).
//
// The lock order is collection lock, merge lock, sealer mutex, exclusive gate, write lock, view mutex.
package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meshdb/internal/causal"
	"meshdb/internal/concurrent"
	"meshdb/internal/schema"
)

// Store is one node's database, or one branch's. It is safe for concurrent use.
type Store struct {
	options       Options
	database      *pebble.DB
	cache         *pebble.Cache
	writerOptions sstable.WriterOptions
	graph         *causal.Graph
	compactions   *compactionScheduler
	disk          *diskGuard

	collectionLock, mergeLock, writeLock lock
	// exclusiveGate is held for writing by an exclusive transaction, and for reading by other small commits.
	exclusiveGate sync.RWMutex
	// reservedRows is set while a transaction of BeginRetry runs.
	reservedRows atomic.Pointer[layer]

	queueMutex sync.Mutex
	queue      []*localCommit

	written *View // the last write, durable or not; guarded by the write lock

	viewMutex        sync.Mutex
	view             *View              // the last durable write
	unpublished      []unpublishedWrite // the writes after view, through written
	isMerging        bool
	concurrentGroups []*localGroup
	openViews        sync.WaitGroup

	localEpoch       atomic.Uint64 // zero until this process commits
	clock            atomic.Uint64
	randomMutex      sync.Mutex
	lastBodyID       atomic.Uint64
	nextStagingID    atomic.Uint64
	confirmations    confirmations
	sealer           logSealer
	decodedEntries   decodedEntries
	releasedLogBytes atomic.Uint64 // what the write-ahead log had received at the last ReleaseMemory that flushed
	age              ageClock
	staging          snapshotStaging

	lifetime       context.Context // ends when Close is called
	stopBackground context.CancelFunc
	background     sync.WaitGroup
}

// Open opens the store in options.Directory, or creates an empty one, and recovers from a crash.
func Open(options Options) (*Store, error) {
	options = options.withDefaults()
	pebbleOptions, compactions := newPebbleOptions(options), newCompactionScheduler()
	pebbleOptions.Experimental.CompactionScheduler = compactions
	pebbleOptions.AddEventListener(pebble.EventListener{
		CompactionBegin: func(pebble.CompactionInfo) { concurrent.AddBusyCores(1) },
		CompactionEnd:   func(pebble.CompactionInfo) { concurrent.AddBusyCores(-1) },
		FlushBegin:      func(pebble.FlushInfo) { concurrent.AddBusyCores(1) },
		FlushEnd:        func(pebble.FlushInfo) { concurrent.AddBusyCores(-1) },
	})
	defer pebbleOptions.Cache.Unref()
	ctx, cancel := context.WithCancel(context.Background())
	var database *pebble.DB
	disk, err := newDiskGuard(options, pebbleOptions, ctx.Done())
	if err == nil {
		database, err = pebble.Open(options.Directory, pebbleOptions)
	}
	if err != nil {
		cancel()
		return nil, fmt.Errorf("opening store %s: %w", options.Directory, err)
	}
	s := &Store{
		options: options, database: database, cache: pebbleOptions.Cache, graph: causal.NewGraph(), compactions: compactions, disk: disk,
		writerOptions:  pebbleOptions.MakeWriterOptions(0, database.TableFormat()),
		collectionLock: newLock(ctx), mergeLock: newLock(ctx), writeLock: newLock(ctx), lifetime: ctx, stopBackground: cancel,
	}
	s.sealer.wakeup = make(chan struct{}, 1)
	if err := s.load(); err != nil {
		cancel()
		return nil, errors.Join(fmt.Errorf("opening store %s: %w", options.Directory, err), database.Close())
	}
	if !options.DisableBackgroundWork {
		s.background.Go(func() { s.runSealer(ctx) })
		s.background.Go(func() { s.runAgeClock(ctx) })
	}
	return s, nil
}

func (s *Store) load() error {
	if err := s.checkFormat(); err != nil {
		return err
	}
	if err := recoverIngestion(s.database); err != nil {
		return err
	}
	fileSystem := s.options.FileSystem
	staging := fileSystem.PathJoin(s.options.Directory, stagingDirectory)
	if err := errors.Join(fileSystem.RemoveAll(staging), fileSystem.MkdirAll(staging, 0o700)); err != nil {
		return err
	}
	source := state{snapshot: s.database}
	loadedSummary, summaryErr := loadSummary(s.database)
	records, recordsErr := loadEpochRecords(source)
	counts, countsErr := loadTableCounts(source)
	schemaRecords, schemaErr := loadSchemaRecords(source)
	lastBodyID, bodyErr := loadLastBodyID(s.database)
	if err := errors.Join(summaryErr, recordsErr, countsErr, schemaErr, bodyErr, s.confirmations.load(source, records)); err != nil {
		return err
	}
	if err := s.age.load(source, s.options.GetUptime); err != nil {
		return err
	}
	if err := s.loadStagedSnapshots(); err != nil {
		return err
	}
	s.lastBodyID.Store(lastBodyID)
	s.graph.Update(maps.Values(records))
	s.view = s.newView(state{catalog: schema.NewCatalog().Replay(schemaRecords), counts: counts}, loadedSummary)
	s.written = s.view.Retain()
	return nil
}

func (s *Store) checkFormat() error {
	stored, err := getValue(s.database, formatKey)
	if err != nil {
		return err
	}
	if stored == nil {
		return s.database.Set(formatKey, binary.AppendUvarint(nil, formatVersion), pebble.Sync)
	}
	if version, _ := binary.Uvarint(stored); version != formatVersion {
		return fmt.Errorf("the data has format version %d, and this build reads version %d; upgrade meshdb", version, formatVersion)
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
	s.view.Release()
	s.openViews.Wait()
	s.compactions.Unregister()
	return s.database.Close()
}

// GetGraph returns the live graph of the durable commit set. The caller must not update it.
func (s *Store) GetGraph() *causal.Graph { return s.graph }

// GetOptions returns the store's options, with defaults filled in.
func (s *Store) GetOptions() Options { return s.options }
