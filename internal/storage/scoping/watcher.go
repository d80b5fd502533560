package scoping

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
)

// allSlots marks a key for every scope.
const allSlots = -1

// dirtyKey names a record whose Selection can have changed or, if isConflictPrefix is true, the records of the conflicts under a prefix.
type dirtyKey struct {
	derive.RowID
	isConflictPrefix bool
}

// watcher is the store.ChangeWatcher that marks dirty keys. It writes nothing to disk: after a crash, an index finds the keys in the log.
//
// A write tests its records against the filter while it is computed, and an index can add keys before it is installed. So each write has the
// generation of the filter at its start, and the index visits again the keys that it added later.
type watcher struct {
	// maxDirtyKeyCount bounds the marks of one scope, at about 50 MB. Beyond it, deciding the whole scope again costs little more.
	maxDirtyKeyCount int
	filter           keyFilter
	generation       atomic.Uint64
	plan             atomic.Pointer[watchPlan]

	filterMutex sync.Mutex // guards additions to filter
	mutex       sync.Mutex // guards watches
	watches     []watch    // by slot
}

// watch is the writes since the last refresh of one index, oldest first. Writers add to it under the write lock, so that copies no key.
type watch struct {
	writes   []markedWrite
	keyCount int
}

// markedWrite is a write, with the later ones that have no mark.
type markedWrite struct {
	commitCount, generation uint64
	keys                    [2][]dirtyKey
}

// unobservedGeneration is that of a write whose keys are unknown.
const unobservedGeneration = 0

// watchPlan has the rules of the tables that can have members.
type watchPlan map[*schema.Table]watchedTable

type watchedTable struct {
	*scope.Rule
	parent commit.TableID
	// isInKey caches Rule.IsInPrimaryKey, and hasScatteredMarkers the function of that name.
	isInKey, hasScatteredMarkers bool
}

// hasScatteredMarkers reports whether a parent owns the deletion markers of rule, and no range of keys has them.
func hasScatteredMarkers(rule *scope.Rule) bool {
	return rule.IsInPrimaryKey() && rule.FindIndex() != rule.Table.Primary
}

func (w *watcher) setRules(rules *scope.Rules) {
	plan := watchPlan{}
	for _, rule := range rules.Ordered {
		watched := watchedTable{rule, rootValueTable, rule.IsInPrimaryKey(), hasScatteredMarkers(rule)}
		if rule.Parent != nil {
			watched.parent = rule.Parent.Table.ID
		}
		if rule.HasMembers() {
			plan[rule.Table] = watched
		}
	}
	w.plan.Store(&plan)
}

// addWatch returns a new slot, or false if there is none.
func (w *watcher) addWatch() (slot int, _ bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.watches) > slotMask {
		return 0, false
	}
	w.watches = append(w.watches, watch{})
	return len(w.watches) - 1, true
}

// addKeys returns the indexes of the hashes that are new for slot, and the first generation that has them.
func (w *watcher) addKeys(slot int, hashes []keyHash) (added []int, generation uint64) {
	w.filterMutex.Lock()
	defer w.filterMutex.Unlock()
	for index, hash := range hashes {
		if w.filter.addKey(hash, slot) {
			added = append(added, index)
		}
	}
	return added, w.generation.Add(1)
}

// takeDirtyKeys returns the marks of slot, and the oldest generation of a write. It keeps those of writes that a view with commitCount commits lacks.
func (w *watcher) takeDirtyKeys(slot int, commitCount uint64) (keys []dirtyKey, oldestGeneration uint64) {
	w.mutex.Lock()
	taken := w.watches[slot].writes
	w.watches[slot] = watch{}
	for _, write := range taken[sort.Search(len(taken), func(index int) bool { return taken[index].commitCount > commitCount }):] {
		w.watches[slot].addWrite(write, w.maxDirtyKeyCount)
	}
	w.mutex.Unlock()
	oldestGeneration = math.MaxUint64
	for _, write := range taken {
		keys, oldestGeneration = append(append(keys, write.keys[0]...), write.keys[1]...), min(oldestGeneration, write.generation)
	}
	return keys, oldestGeneration
}

func (w *watch) addWrite(write markedWrite, maxKeyCount int) {
	keyCount := len(write.keys[0]) + len(write.keys[1])
	if w.keyCount += keyCount; w.keyCount > maxKeyCount {
		w.writes = []markedWrite{{commitCount: write.commitCount, generation: unobservedGeneration}}
	} else if keyCount > 0 || len(w.writes) == 0 || w.writes[len(w.writes)-1].generation != write.generation {
		w.writes, w.keyCount = append(w.writes, write), w.keyCount+1
	} else {
		w.writes[len(w.writes)-1].commitCount = write.commitCount
	}
}

// StartWrite implements store.ChangeWatcher.
func (w *watcher) StartWrite() derive.Observer {
	observer := &writeObserver{filter: &w.filter, generation: w.generation.Load(), maxMarkCount: w.maxDirtyKeyCount}
	if plan := w.plan.Load(); plan != nil {
		observer.plan = *plan
	}
	return observer
}

// FinishWrite implements store.ChangeWatcher.
func (w *watcher) FinishWrite(observer derive.Observer, commitCount uint64) {
	write, isObserved := observer.(*writeObserver)
	if !isObserved || write.filter != &w.filter || write.markCount > w.maxDirtyKeyCount {
		write = &writeObserver{generation: unobservedGeneration}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for slot := range w.watches {
		w.watches[slot].addWrite(markedWrite{commitCount, write.generation, [2][]dirtyKey{write.marks[slot], write.marks[allSlots]}}, w.maxDirtyKeyCount)
	}
}

// writeObserver collects the marks of one write.
type writeObserver struct {
	filter     *keyFilter
	generation uint64
	plan       watchPlan // lacks the tables of a later catalog, which make every index decide its whole scope again

	mutex                   sync.Mutex
	marks                   map[int][]dirtyKey // by slot
	markCount, maxMarkCount int
}

func (o *writeObserver) addMark(slot int, table *schema.Table, key []byte, isConflictPrefix bool) {
	mark := dirtyKey{derive.RowID{Table: table.ID, Key: string(key)}, isConflictPrefix}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.marks == nil {
		o.marks = map[int][]dirtyKey{}
	}
	if o.markCount++; o.markCount <= o.maxMarkCount {
		o.marks[slot] = append(o.marks[slot], mark)
	}
}

// ObserveRecord implements derive.Observer. It is on the critical path of a merge.
func (o *writeObserver) ObserveRecord(table *schema.Table, record *merge.Record) {
	watched, isWatched := o.plan[table]
	if !isWatched {
		return
	}
	var storage [4]int
	slots := storage[:0]
	addSlot := func(slot int) {
		if !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	if o.filter.visitSlots(hashKey(table.ID, record.BirthKey), addSlot); watched.Kind == scope.KindShared || !o.visitOwners(watched, record, addSlot) {
		slots = append(slots[:0], allSlots)
	}
	for _, slot := range slots {
		o.addMark(slot, table, record.BirthKey, false)
	}
}

// visitOwners visits the scopes that hold a parent of record. It returns false if the record can concern any scope: it has a reference that no index
// has, a version whose origin can be of any scope, or a separation; see late_transfers.go.
func (o *writeObserver) visitOwners(watched watchedTable, record *merge.Record, visit func(slot int)) bool {
	for index := range record.Versions {
		if version := &record.Versions[index]; version.Kind != commit.KindWrite && !version.Origin.IsZero() || version.Column == commit.SeparationColumn {
			return false
		}
	}
	var storage [64]byte
	if !record.IsPlain() {
		if len(watched.Children) > 0 && hasRewrittenMarker(record) {
			return false
		}
		for index := range record.GetPresence() {
			for _, component := range watched.Rules.EncodeRootValues(scope.ReadOwner(&record.Versions[index]).ListAllRootValues()) {
				o.filter.visitSlots(hashKey(rootValueTable, component), visit)
			}
		}
	}
	if reference, isPlain := watched.AppendPlainReference(storage[:0], record); isPlain {
		o.filter.visitSlots(hashKey(watched.parent, reference), visit)
		return true
	} else if watched.hasScatteredMarkers {
		return false
	} else if watched.isInKey {
		o.filter.visitSlots(hashKey(watched.parent, watched.ExtractReference(record.BirthKey)), visit)
	}
	for row := range record.IterateRows() {
		if !slices.ContainsFunc(row.Versions, func(version merge.Version) bool {
			return version.Column != commit.PresenceColumn || !version.IsDeletion()
		}) && !row.IsShown() {
			continue // a marker
		}
		references := watched.AppendReferences(nil, row)
		if len(references) > 1 || !row.IsVisible() || len(references) == 1 && (record.Forwarding != nil || row.HasKeyVersion()) {
			return false
		} else if len(references) == 1 {
			o.filter.visitSlots(hashKey(watched.parent, references[0].Key), visit)
		}
	}
	return true
}

// ObserveForwarding implements derive.Observer.
func (o *writeObserver) ObserveForwarding(table *schema.Table, key []byte) {
	if _, isWatched := o.plan[table]; isWatched {
		o.addMark(allSlots, table, key, false)
	}
}

// ObserveConflict implements derive.Observer.
func (o *writeObserver) ObserveConflict(conflict derive.Conflict) {
	watched, isWatched := o.plan[conflict.Table]
	if !isWatched || !conflict.IsOfIndexEntry() && !canHideReference(watched.Rule, conflict.Conflict) {
		return
	}
	if o.addMark(allSlots, conflict.Table, conflict.RowKey, false); conflict.Kind == merge.ConflictUnique {
		o.addMark(allSlots, conflict.Table, derive.EncodeConflictKey(conflict.Conflict, conflict.ConstraintValue, nil), true)
	}
}
