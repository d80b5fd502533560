package scoping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

const (
	// maxIdleAge is the time without a download after which a start deletes a scope's index.
	maxIdleAge = 90 * 24 * time.Hour
	// startDelay keeps a short command from loading the indexes.
	startDelay = time.Second
	// largePassDelay lets the nodes of a large write ask for its pass, whose results they then get table by table.
	largePassDelay = 5 * time.Second
	// refreshInterval bounds the edits that a download, or the start after a crash, must still decide.
	refreshInterval = 30 * time.Second
	// closeTimeout bounds the last refresh.
	closeTimeout = 2 * time.Second
	// maxCopiedBytes bounds writeQueue.maxStoredBytes.
	maxCopiedBytes = 512 << 20
)

// Indexer keeps the index of each scope that a full node has served. It is safe for concurrent use. A store has at most one.
type Indexer struct {
	store          *store.Store
	getDefinitions func() (*scope.Definitions, error)
	router         router
	// keyLimit scales the limits of the index. It is 131,072 by default.
	keyLimit int

	mutex   sync.Mutex
	indexes map[string]*index
	// refreshMutex is held by refreshIndexes. checkpointCount is the size of its last checkpoint.
	refreshMutex    sync.Mutex
	checkpointCount uint64

	routedCount, decidedCount, scannedCount atomic.Int64

	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// Statistics counts the work of an Indexer.
type Statistics struct {
	// RoutedCount is that of the records whose scopes it has looked for, and DecidedCount that of its decisions for one scope or for the shared tables.
	RoutedCount, DecidedCount int64
	// ScannedCount is that of the rows, conflicts and index entries that it has read to find those.
	ScannedCount int64
}

// GetStatistics returns the counts since OpenIndexer.
func (x *Indexer) GetStatistics() Statistics {
	return Statistics{x.routedCount.Load(), x.decidedCount.Load(), x.scannedCount.Load()}
}

// OpenIndexer returns the indexer of source, which must be closed before that. It brings the stored indexes up to date in the background. Until
// a scope is served, the store's writes do no work for it.
func OpenIndexer(source *store.Store, getDefinitions func() (*scope.Definitions, error)) *Indexer {
	options := source.GetOptions()
	x := &Indexer{store: source, getDefinitions: getDefinitions, indexes: map[string]*index{}, keyLimit: max(1, options.StepBytes/256)}
	r := &x.router
	r.indexer, r.lock, r.byName, r.firstNeededBatch = x, semaphore.NewWeighted(1), map[string]*subscription{}, map[*subscription]uint64{}
	r.queue.maxKeyCount, r.queue.maxStoredBytes, r.queue.becameLarge = 32*int64(x.keyLimit), min(options.CacheBytes/2, maxCopiedBytes), make(chan struct{}, 1)
	x.lifetime, x.cancel = context.WithCancel(source.GetLifetime())
	if names, _ := x.ListIndexedScopes(); len(names) > 0 {
		_ = r.runLocked(x.lifetime, func() error { return nil }) // the next use of the router repeats a failed start, and reports its error
	}
	x.runLater(startDelay, x.refreshPeriodically)
	x.runLater(0, x.routeLargeWrites)
	source.SelectWorkingSet(x.listIndexedKeys)
	return x
}

// Close brings the indexes up to date if that is quick, and ends the background work.
func (x *Indexer) Close() {
	x.mutex.Lock()
	isUsed := len(x.indexes) > 0
	x.mutex.Unlock()
	if isUsed && !x.store.GetOptions().DisableBackgroundWork {
		defer time.AfterFunc(closeTimeout, x.cancel).Stop()
		_ = x.RefreshIndexes() // the next start catches up
	}
	x.mutex.Lock()
	x.cancel()
	x.mutex.Unlock()
	x.background.Wait()
}

func (x *Indexer) getPool() concurrent.Pool {
	return concurrent.Pool{Context: x.lifetime, Size: x.store.GetOptions().WorkerCount}
}

// startWork runs work on a goroutine for which Close waits. It returns false if there is no background work.
func (x *Indexer) startWork(work func() error) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.store.GetOptions().DisableBackgroundWork || x.lifetime.Err() != nil {
		return false
	}
	x.background.Go(func() { x.logFailure(work()) })
	return true
}

func (x *Indexer) logFailure(err error) {
	if err != nil && x.lifetime.Err() == nil {
		x.store.GetOptions().Logger.Warn("updating a scope index failed", "error", kv.ExplainDamage(err))
	}
}

func (x *Indexer) runLater(delay time.Duration, work func() error) {
	x.startWork(func() error {
		if err := concurrent.Sleep(x.lifetime, delay); err != nil {
			return err
		}
		return work()
	})
}

func (x *Indexer) refreshPeriodically() error {
	defer x.runLater(refreshInterval, x.refreshPeriodically)
	return x.RefreshIndexes()
}

// routeLargeWrites keeps the queue and the marks small, so that a request for another scope does not wait for their routing.
func (x *Indexer) routeLargeWrites() error {
	var isRefreshPlanned atomic.Bool
	for {
		for !x.router.queue.isLarge() {
			select {
			case <-x.lifetime.Done():
				return nil
			case <-x.router.queue.becameLarge:
			}
		}
		err := x.routeWrites(x.lifetime, func(*Membership) error { return nil })
		if x.logFailure(err); !isRefreshPlanned.Swap(true) {
			x.runLater(largePassDelay, func() error {
				isRefreshPlanned.Store(false)
				return x.RefreshIndexes()
			})
		}
		delay := 10 * time.Millisecond // the write can still be waiting for its fsync
		if err != nil {
			delay = refreshInterval
		}
		if err := concurrent.Sleep(x.lifetime, delay); err != nil {
			return err
		}
	}
}

// routeWrites calls use with the router's lock and the result of router.routeWrites.
func (x *Indexer) routeWrites(ctx context.Context, use func(shared *Membership) error) error {
	return x.router.runLocked(ctx, func() error {
		shared, err := x.router.routeWrites()
		if err != nil {
			return err
		}
		defer shared.View.Release()
		return use(shared)
	})
}

func (x *Indexer) listStates() (states []indexState, _ error) {
	err := x.store.ReadScopeIndex().ScanPrefix(indexStateSpace, nil, func(_, encoded []byte) error {
		state, err := decodeIndexState(encoded)
		states = append(states, state)
		return err
	})
	return states, err
}

// ListIndexedScopes returns the names of the scopes that have a stored index.
func (x *Indexer) ListIndexedScopes() (names []string, _ error) {
	err := x.store.ReadScopeIndex().ScanPrefix(indexStateSpace, nil, func(name, _ []byte) error {
		if string(name) != sharedName {
			names = append(names, string(name))
		}
		return nil
	})
	return names, err
}

// RefreshIndexes loads every stored index and brings it up to date, so that the next start reads little of the log. An index without marks costs
// no pass and no write.
func (x *Indexer) RefreshIndexes() error {
	x.refreshMutex.Lock()
	defer x.refreshMutex.Unlock()
	names, err := x.ListIndexedScopes()
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range append(names, sharedName) {
		err = errors.Join(err, x.loadStoredIndex(name))
	}
	var vector causal.Vector
	var commitCount uint64
	routingErr := x.routeWrites(x.lifetime, func(shared *Membership) error {
		names, vector, commitCount = x.router.listOutdatedIndexes(), shared.View.GetVector(), shared.View.GetCommitCount()
		return nil
	})
	if routingErr != nil {
		return errors.Join(err, routingErr)
	}
	for _, name := range names {
		if refreshErr := x.refreshIndex(name, passPurpose{}); errors.Is(refreshErr, scope.ErrUnknownScope) {
			err = errors.Join(err, x.useIndex(x.lifetime, name, x.deleteIndex))
		} else {
			err = errors.Join(err, refreshErr)
		}
	}
	if err == nil && commitCount != x.checkpointCount {
		if err = x.writeCheckpoint(vector); err == nil {
			x.checkpointCount = commitCount
		}
	}
	return err
}

// loadStoredIndex deletes the index instead if it is idle and this process has not used it.
func (x *Indexer) loadStoredIndex(name string) error {
	x.mutex.Lock()
	isUsed := x.indexes[name] != nil
	x.mutex.Unlock()
	if isUsed { // listOutdatedIndexes has it unless it is loaded
		return nil
	}
	return x.useIndex(x.lifetime, name, func(used *index) error {
		encoded, err := x.store.ReadScopeIndex().Get(indexStateSpace, []byte(name))
		if encoded != nil && name != sharedName && used.run == 0 {
			if state, err := decodeIndexState(encoded); err == nil && x.store.GetAge()-state.lastUsedAge > maxIdleAge {
				return x.deleteIndex(used)
			}
		}
		return cmp.Or(err, used.load(x.lifetime))
	})
}

func (x *Indexer) deleteIndex(deleted *index) error {
	return x.router.runLocked(x.lifetime, func() error {
		if err := deleted.deleteStored(); err != nil {
			return err
		}
		if subscribed := x.router.byName[deleted.name]; subscribed != nil {
			subscribed.isActive, subscribed.needsReplay, subscribed.marks = false, false, marks{}
			delete(x.router.firstNeededBatch, subscribed)
		}
		deleted.run = 0
		return nil
	})
}

// acquireIndex returns the named index with its lock.
func (x *Indexer) acquireIndex(ctx context.Context, name string) (*index, error) {
	x.mutex.Lock()
	if x.indexes[name] == nil {
		x.indexes[name] = newIndex(x, name)
	}
	acquired := x.indexes[name]
	x.mutex.Unlock()
	return acquired, acquired.lock.Acquire(ctx, 1)
}

// useIndex calls use while no other call has the named index.
func (x *Indexer) useIndex(ctx context.Context, name string, use func(*index) error) error {
	used, err := x.acquireIndex(ctx, name)
	if err != nil {
		return err
	}
	defer used.lock.Release(1)
	return use(used)
}

// startPass returns the next pass of used, whose view the caller releases, or nil for the shared tables. It runs their pass at the same view first,
// and then calls readShared, unless that fails.
func (x *Indexer) startPass(ctx context.Context, used *index, readShared func(shared *index, started *pass) error) (started *pass, _ error) {
	if used != nil {
		if err := used.load(ctx); err != nil {
			return nil, err
		}
	}
	err := x.useIndex(ctx, sharedName, func(shared *index) error {
		if err := shared.load(ctx); err != nil {
			return err
		}
		var sharedPass *pass
		err := x.routeWrites(ctx, func(membership *Membership) error {
			if used != nil {
				selected, err := membership.selectScope(used.name, used.last)
				if err != nil {
					return err
				}
				started = newPass(used, selected, x.router.takeMarks(used.subscription))
				selected.View.Retain()
			}
			if x.router.isOutdated(shared.subscription) {
				sharedPass = newPass(shared, membership, x.router.takeMarks(shared.subscription))
				membership.View.Retain()
			}
			return nil
		})
		if sharedPass != nil {
			defer sharedPass.View.Release()
			err = shared.runPass(sharedPass, passPurpose{})
		}
		if err != nil {
			return err
		}
		return readShared(shared, started)
	})
	if err != nil && started != nil {
		used.endPass(started.input, false, err)
		started.View.Release()
		return nil, err
	}
	return started, err
}

// refreshIndex runs a pass for which no node waits.
func (x *Indexer) refreshIndex(name string, purpose passPurpose) error {
	readShared := func(shared *index, _ *pass) error {
		purpose.sharedSequence = shared.state.list.lastSequence
		return nil
	}
	if name == sharedName {
		_, err := x.startPass(x.lifetime, nil, readShared)
		return err
	}
	return x.useIndex(x.lifetime, name, func(used *index) error {
		started, err := x.startPass(x.lifetime, used, readShared)
		if err != nil {
			return fmt.Errorf("indexing scope %s: %w", name, err)
		}
		defer started.View.Release()
		return used.runPass(started, purpose)
	})
}

// WarmIndex builds the index of the named scope in the background, or keeps it from expiring, as a request of a node would.
func (x *Indexer) WarmIndex(name string) {
	x.runLater(0, func() error {
		if err := x.checkScope(name); err != nil {
			return err
		}
		return x.refreshIndex(name, passPurpose{isUsed: true})
	})
}

func (x *Indexer) checkScope(name string) error {
	definitions, err := x.getDefinitions()
	if err != nil {
		return err
	}
	return definitions.CheckScope(name)
}

// AcquireDefinitions returns the latest view of source, which the caller releases, and the result of getDefinitions for its settings.
func AcquireDefinitions(source *store.Store, getDefinitions func() (*scope.Definitions, error)) (*store.View, *scope.Definitions, error) {
	for {
		view := source.AcquireView()
		definitions, err := getDefinitions()
		if err == nil && source.GetSettingsGeneration() == view.GetSettingsGeneration() {
			return view, definitions, nil
		}
		if view.Release(); err != nil {
			return nil, nil, err
		}
	}
}
