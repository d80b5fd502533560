package scoping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

const (
	// maxIdleAge is the time without a download after which a start deletes a scope's index.
	maxIdleAge = 90 * 24 * time.Hour
	// backgroundDelay lets the writes that overlapped a refresh finish, and keeps a short command from starting one.
	backgroundDelay = time.Second
	// refreshInterval bounds the edits that a download, or the start after a crash, must still decide.
	refreshInterval = 30 * time.Second
	// closeTimeout bounds the last refresh.
	closeTimeout = 2 * time.Second
)

// Indexer keeps the index of each scope that a full node has served. It is safe for concurrent use. A store has at most one.
type Indexer struct {
	store          *store.Store
	getDefinitions func() (*scope.Definitions, error)
	watcher        watcher
	// keyLimit bounds the keys of one write, and of index.additions. It is 131,072 by default.
	keyLimit int

	mutex           sync.Mutex
	rules           *scope.Rules
	ruleCommitCount uint64 // of the view of rules
	indexes         map[string]*index

	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// OpenIndexer returns the indexer of source, which must be closed before that. It brings the stored indexes up to date in the background. Until
// a scope is served, the store's writes do no work for it.
func OpenIndexer(source *store.Store, getDefinitions func() (*scope.Definitions, error)) *Indexer {
	x := &Indexer{store: source, getDefinitions: getDefinitions, indexes: map[string]*index{}}
	x.keyLimit = max(1, source.GetOptions().StepBytes/256)
	x.watcher.maxDirtyKeyCount = 4 * x.keyLimit
	x.lifetime, x.cancel = context.WithCancel(source.GetLifetime())
	x.runLater(backgroundDelay, x.resumeIndexes)
	x.runLater(refreshInterval, x.refreshPeriodically)
	return x
}

// Close brings the indexes up to date if that is quick, and ends the background work.
func (x *Indexer) Close() {
	if !x.store.GetOptions().DisableBackgroundWork {
		defer time.AfterFunc(closeTimeout, x.cancel).Stop()
		_ = x.refreshLoadedIndexes() // the next start catches up
	}
	x.mutex.Lock()
	x.cancel()
	x.mutex.Unlock()
	x.background.Wait()
}

func (x *Indexer) runLater(delay time.Duration, work func() error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.store.GetOptions().DisableBackgroundWork || x.lifetime.Err() != nil {
		return
	}
	x.background.Go(func() {
		if concurrent.Sleep(x.lifetime, delay) != nil {
			return
		}
		if err := work(); err != nil && x.lifetime.Err() == nil {
			x.store.GetOptions().Logger.Warn("updating a scope index failed", "error", kv.ExplainDamage(err))
		}
	})
}

func (x *Indexer) refreshPeriodically() error {
	defer x.runLater(refreshInterval, x.refreshPeriodically)
	return x.refreshLoadedIndexes()
}

func (x *Indexer) refreshLoadedIndexes() (err error) {
	x.mutex.Lock()
	names := slices.Sorted(maps.Keys(x.indexes))
	x.mutex.Unlock()
	for _, name := range names {
		err = errors.Join(err, x.useIndex(x.lifetime, name, func(used *index) error {
			if used.run == 0 {
				return nil
			}
			return used.refreshInBackground()
		}))
	}
	return err
}

// indexStateSpace has the indexState of each index, by the scope's name.
var indexStateSpace = kv.Space{Kind: kv.KindScopeChange}

func (x *Indexer) resumeIndexes() error {
	var states []indexState
	err := x.store.ReadScopeIndex().ScanPrefix(indexStateSpace, nil, func(_, encoded []byte) error {
		state, err := decodeIndexState(encoded)
		states = append(states, state)
		return err
	})
	for _, state := range states {
		err = errors.Join(err, x.useIndex(x.lifetime, state.name, func(used *index) error {
			if used.run == 0 && x.store.GetAge()-state.lastUsedAge > maxIdleAge {
				return used.deleteStored()
			}
			return used.refreshInBackground()
		}))
	}
	return err
}

// useIndex calls use while no other call has the named index.
func (x *Indexer) useIndex(ctx context.Context, name string, use func(*index) error) error {
	x.mutex.Lock()
	used := x.indexes[name]
	if used == nil {
		id := max(1, xxhash.Sum64String(name))
		used = &index{
			indexer: x, name: name, lock: semaphore.NewWeighted(1), slot: noSlot,
			entrySpace: kv.Space{Kind: kv.KindScopeEntry, ID: id}, changeSpace: kv.Space{Kind: kv.KindScopeChange, ID: id},
		}
		x.indexes[name] = used
	}
	x.mutex.Unlock()
	if err := used.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer used.lock.Release(1)
	return use(used)
}

// acquireMembership returns the named scope in the latest view, which the caller releases. Its Rules change only with the catalog or a table's rule.
func (x *Indexer) acquireMembership(name string, previous *Membership) (*Membership, error) {
	view, definitions, err := AcquireDefinitions(x.store, x.getDefinitions)
	if err != nil {
		return nil, err
	}
	x.mutex.Lock()
	rules := x.rules
	if rules == nil || rules.Catalog != view.GetCatalog() || rules.Definitions != definitions && !haveSameRules(rules.Definitions, definitions) {
		// The watcher must not return to the rules of an older view.
		if rules = scope.NewRules(view.GetCatalog(), definitions); view.GetCommitCount() >= x.ruleCommitCount {
			x.rules, x.ruleCommitCount = rules, view.GetCommitCount()
			x.watcher.setRules(rules)
		}
	}
	x.mutex.Unlock()
	membership, err := newMembership(view, rules, definitions, name, previous)
	if err != nil {
		view.Release()
	}
	return membership, err
}

func haveSameRules(left, right *scope.Definitions) bool {
	return left.RootClock == right.RootClock && left.HasOtherRoots == right.HasOtherRoots && reflect.DeepEqual(left.Root, right.Root) && reflect.DeepEqual(left.Tables, right.Tables)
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

// ListChanges brings the index of the named scope up to date, and returns the changes after cursor, or else the whole scope.
func (x *Indexer) ListChanges(ctx context.Context, name string, cursor scope.Cursor) (delta Delta, _ error) {
	definitions, err := x.getDefinitions()
	if err == nil {
		err = definitions.CheckScope(name)
	}
	if err != nil {
		return delta, err
	}
	err = x.useIndex(ctx, name, func(used *index) (err error) {
		if delta.Membership, err = used.refresh(ctx, x.store.GetAge()); err != nil {
			return err
		}
		delta.Cursor = scope.Cursor{Run: used.run, Sequence: used.state.lastSequence, CommitCount: delta.View.GetCommitCount()}
		runs := used.state.runs
		delta.Earlier = slices.Clone(runs[max(0, slices.IndexFunc(runs, func(run scope.Cursor) bool { return run.Run == cursor.Run })) : len(runs)-1])
		if delta.IsWhole, delta.AfterSequence = !used.state.canContinue(cursor), cursor.Sequence; delta.IsWhole {
			err = used.scanEntries(func(id derive.RowID, held entry) {
				delta.Changes = append(delta.Changes, Change{RowID: id, IsUnaltered: held.isUnaltered()})
			})
		} else {
			delta.Changes, delta.AfterSequence, err = used.listChanges(cursor.Sequence)
		}
		if delta.EstimatedChangeCount, err = len(delta.Changes), cmp.Or(err, ctx.Err()); err != nil {
			delta.View.Release()
		}
		return err
	})
	if err != nil {
		return Delta{}, fmt.Errorf("indexing scope %s: %w", name, err)
	}
	return delta, nil
}

// WarmIndex builds the index of the named scope in the background, or keeps it from expiring, as a request of a node would.
func (x *Indexer) WarmIndex(name string) {
	x.runLater(0, func() error {
		return x.useIndex(x.lifetime, name, func(used *index) error {
			membership, err := used.refresh(x.lifetime, x.store.GetAge())
			if err == nil {
				membership.View.Release()
			}
			return err
		})
	})
}
