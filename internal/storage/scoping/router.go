package scoping

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
)

// sharedName names the index of the shared tables. It is no valid name of a scope.
const sharedName = "*"

// router finds the scopes of each written record, once for all of them, and marks the record in those. Its work does not depend on the number of
// other scopes.
//
// It looks the record and its owners up in the filter, and adds the record for each scope that it marks. A pass can add further keys, such as the
// children of a transferred row, so the batches that were routed during that pass are routed again for its scope. The batches that precede the
// loading of a stored index are too.
type router struct {
	indexer *Indexer
	queue   writeQueue
	filter  keyFilter

	lock      *semaphore.Weighted // guards the other fields, and the subscriptions
	isStarted bool
	// latest is the membership of the shared tables in the last routed view, without that view. It is nil before the first.
	latest *Membership
	// routed has the commits of that view, or of checkpoint. It is nil if there is neither.
	routed *causal.CommitSet
	// checkpoint has commits that every stored index reflects, or is nil. unobserved has those from before the queue's start, until they are routed.
	checkpoint, unobserved *causal.CommitSet
	revisions              tableRevisions

	subscriptions []*subscription // by slot
	byName        map[string]*subscription
	// history has the batches from the least value of firstNeededBatch on, and batchCount is the number of the next.
	history          []*batch
	batchCount       uint64
	firstNeededBatch map[*subscription]uint64
}

// subscription is the router's part of one index.
type subscription struct {
	name string
	slot int
	// isActive is true while the filter has the keys of the index. needsReplay is true if it has got some since router.firstNeededBatch.
	isActive, needsReplay bool
	// revision is the tableRevisions.Revision of the last pass.
	revision uint64
	marks
}

// marks is what the next pass of an index must decide.
type marks struct {
	// indexed has the commits whose effect on the index is in its entries.
	indexed *causal.CommitSet
	byTable map[commit.TableID][]markRun // oldest first
	count   int
	// areLost is true if some were discarded. lacksSideEffects is true if they lack the closed conflicts and the forwardings of some commits.
	areLost, lacksSideEffects bool
}

// markRun is candidates by ascending key. Their copies of records are valid while writeQueue.rewriteCount is rewriteCount.
type markRun struct {
	candidates   []candidate
	rewriteCount uint64
}

func (m *marks) addRun(table commit.TableID, run markRun) {
	if m.byTable == nil {
		m.byTable = map[commit.TableID][]markRun{}
	}
	m.byTable[table], m.count = append(m.byTable[table], run), m.count+len(run.candidates)
}

// batch is writes that were routed together.
type batch struct {
	number   uint64
	writes   []*write
	keyCount int64
}

// runLocked calls use with the lock, once the queue receives the store's writes.
func (r *router) runLocked(ctx context.Context, use func() error) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	if !r.isStarted {
		if err := r.start(ctx); err != nil {
			return err
		}
	}
	return use()
}

func (r *router) start(ctx context.Context) (err error) {
	x := r.indexer
	states, err := x.listStates()
	if err == nil {
		r.revisions, r.checkpoint, err = readRouterState(x.store)
	}
	if err == nil {
		err = x.store.SetChangeWatcher(ctx, &r.queue)
	}
	if err != nil {
		return err
	}
	view := x.store.AcquireView()
	defer view.Release()
	r.isStarted, r.routed, r.unobserved = true, r.checkpoint, view.SelectCommits()
	for _, state := range states {
		stored, err := r.subscribe(state.name)
		if err != nil {
			return err
		}
		r.firstNeededBatch[stored] = 0
	}
	return nil
}

func (r *router) subscribe(name string) (*subscription, error) {
	if r.byName[name] == nil {
		if len(r.subscriptions) > slotMask {
			return nil, fmt.Errorf("this process has served %d scopes, which is the limit", slotMask)
		}
		r.byName[name] = &subscription{name: name, slot: len(r.subscriptions)}
		r.subscriptions = append(r.subscriptions, r.byName[name])
	}
	return r.byName[name], nil
}

// activate follows the loading of the keys of an index with state.
func (r *router) activate(loaded *subscription, state *indexState) {
	_, loaded.needsReplay = r.firstNeededBatch[loaded]
	if loaded.isActive, loaded.revision = true, state.revision; loaded.indexed == nil {
		loaded.indexed = r.indexer.store.GetGraph().Expand(state.vector)
		if r.checkpoint != nil && state.revision > 0 {
			loaded.indexed.Unite(r.checkpoint)
		}
	}
}

// routeWrites routes the writes of the latest view. It returns the membership of the shared tables in that view, which the caller releases.
func (r *router) routeWrites() (_ *Membership, err error) {
	x := r.indexer
	view, definitions, err := AcquireDefinitions(x.store, x.getDefinitions)
	if err != nil {
		return nil, err
	}
	shared, err := r.newSharedMembership(view, definitions)
	if err == nil {
		err = r.routeView(shared)
	}
	if err != nil {
		view.Release()
		return nil, err
	}
	r.latest = shared.withoutView()
	return shared, nil
}

// newSharedMembership reuses the rules while the catalog and the tables' rules are the same, and the authors while their settings are.
func (r *router) newSharedMembership(view *store.View, definitions *scope.Definitions) (_ *Membership, err error) {
	m := &Membership{View: view, Name: sharedName, definitions: definitions}
	if r.latest != nil {
		m.Rules, m.authors = r.latest.Rules, r.latest.authors
	}
	if m.Rules == nil || m.Rules.Catalog != view.GetCatalog() || r.latest.definitions != definitions && !haveSameRules(m.Rules.Definitions, definitions) {
		m.Rules = scope.NewRules(view.GetCatalog(), definitions)
	}
	if m.authors == nil || m.authors.generation != view.GetAuthorGeneration() {
		m.authors, err = loadAuthors(view)
	}
	return m, err
}

func haveSameRules(left, right *scope.Definitions) bool {
	return left.RootClock == right.RootClock && left.HasOtherRoots == right.HasOtherRoots && reflect.DeepEqual(left.Root, right.Root) && reflect.DeepEqual(left.Tables, right.Tables)
}

// routeView can be repeated after an error, because a repeated mark changes nothing.
func (r *router) routeView(shared *Membership) error {
	view, queued := shared.View, r.queue.listWrites(shared.View.GetCommitCount())
	checkReads, rewriteCount := view.Store.GetGraph().WatchReads(), r.queue.rewriteCount.Load()
	commits := r.routed
	if len(queued) > 0 || r.unobserved != nil {
		commits = view.SelectCommits()
	}
	added, lostTables, err := r.completeWrites(shared, commits, queued)
	if err == nil && (r.latest == nil || r.latest.Rules != shared.Rules || len(lostTables) > 0) {
		err = r.updateRevisions(shared, lostTables)
	}
	if err == nil {
		err = r.replayHistory(shared, rewriteCount)
	}
	if err == nil {
		err = r.routeBatch(shared, added, rewriteCount, nil)
	}
	if err = cmp.Or(err, checkReads()); err != nil {
		return err
	}
	r.queue.removeWrites(queued)
	if r.routed, r.unobserved = commits, nil; len(added.writes) > 0 {
		r.history, r.batchCount = append(r.history, added), r.batchCount+1
	}
	r.trimHistory()
	return nil
}

// replayHistory routes each batch of the history for the subscriptions that need it again.
func (r *router) replayHistory(shared *Membership, rewriteCount uint64) error {
	var replayed []*subscription
	for candidate := range r.firstNeededBatch {
		if candidate.needsReplay {
			replayed = append(replayed, candidate)
		}
	}
	for _, earlier := range r.history {
		targets := map[*subscription]bool{}
		for _, target := range replayed {
			if r.firstNeededBatch[target] <= earlier.number {
				targets[target] = true
			}
		}
		if len(targets) > 0 {
			if err := r.routeBatch(shared, earlier, rewriteCount, targets); err != nil {
				return err
			}
		}
	}
	for _, target := range replayed {
		target.needsReplay = false
		delete(r.firstNeededBatch, target)
	}
	return nil
}

// trimHistory removes the batches that nobody needs, and the oldest ones beyond the queue's limit of keys.
func (r *router) trimHistory() {
	first, keyCount := uint64(math.MaxUint64), int64(0)
	for _, number := range r.firstNeededBatch {
		first = min(first, number)
	}
	for position, earlier := range slices.Backward(r.history) {
		if keyCount += earlier.keyCount; earlier.number < first || keyCount > 2*r.queue.maxKeyCount {
			r.history = slices.Delete(r.history, 0, position+1)
			for behind, number := range r.firstNeededBatch {
				behind.areLost = behind.areLost || number <= earlier.number
			}
			return
		}
	}
}

// passInput is what a pass starts from.
type passInput struct {
	marks
	revisions    tableRevisions
	routed       *causal.CommitSet
	rewriteCount uint64
}

// takeMarks follows routeWrites. finishPass or cancelPass must follow it.
func (r *router) takeMarks(taker *subscription) passInput {
	taken := passInput{taker.marks, r.revisions, r.routed, r.queue.rewriteCount.Load()}
	taker.marks, r.firstNeededBatch[taker] = marks{indexed: r.routed}, r.batchCount
	return taken
}

// finishPass follows a pass that is stored. hasNewKeys is true if it has keys that the filter can have lacked at its start.
func (r *router) finishPass(taker *subscription, taken passInput, hasNewKeys bool) {
	if taker.revision = taken.revisions.Revision; hasNewKeys && r.firstNeededBatch[taker] < r.batchCount {
		taker.needsReplay = true
	} else {
		delete(r.firstNeededBatch, taker)
		r.trimHistory()
	}
}

// cancelPass returns the marks of a failed pass. The index must be loaded again.
func (r *router) cancelPass(taker *subscription, taken passInput) {
	later := taker.marks
	taker.marks, taker.isActive = taken.marks, false
	taker.areLost, taker.lacksSideEffects = taker.areLost || later.areLost, taker.lacksSideEffects || later.lacksSideEffects
	// The replay restores the later marks.
	if int64(taker.count) > r.queue.maxKeyCount {
		taker.byTable, taker.count, taker.areLost = nil, 0, true
	}
}

// isOutdated follows routeWrites. It reports whether the index of subscribed does not reflect the routed commits yet.
func (r *router) isOutdated(subscribed *subscription) bool {
	if _, isBehind := r.firstNeededBatch[subscribed]; isBehind ||
		subscribed.isActive && (subscribed.count > 0 || subscribed.areLost || subscribed.lacksSideEffects || subscribed.revision != r.revisions.Revision) {
		return true
	} else if subscribed.isActive {
		subscribed.indexed = r.routed
	}
	return false
}

func (r *router) listOutdatedIndexes() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.byName)), func(name string) bool { return !r.isOutdated(r.byName[name]) })
}
