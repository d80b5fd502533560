package scoping

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// The list of changes is cut at changesPerEntry times the scope's size, plus Indexer.keyLimit. A node that lacks more needs most of the scope.
const changesPerEntry = 8

// index is the index of one scope, or of the shared tables. Its user holds lock.
type index struct {
	indexer                 *Indexer
	name                    string
	lock                    *semaphore.Weighted
	entrySpace, changeSpace kv.Space
	subscription            *subscription

	// run is zero until state is loaded.
	run   uint64
	state indexState
	// last is the membership of the last pass in this run, without its view, or nil.
	last *Membership
	// durableCursor is the last one that a crash cannot undo.
	durableCursor scope.Cursor
}

func getIndexID(name string) uint64 { return max(1, xxhash.Sum64String(name)) }

func newIndex(x *Indexer, name string) *index {
	return &index{
		indexer: x, name: name, lock: semaphore.NewWeighted(1),
		entrySpace: kv.Space{Kind: kv.KindScopeEntry, ID: getIndexID(name)}, changeSpace: kv.Space{Kind: kv.KindScopeChange, ID: getIndexID(name)},
	}
}

// load starts a run, unless there is one. It gives the filter the stored keys.
func (i *index) load(ctx context.Context) error {
	if i.run != 0 {
		return nil
	}
	x := i.indexer
	err := x.router.runLocked(ctx, func() (err error) {
		i.subscription, err = x.router.subscribe(i.name)
		return err
	})
	if err != nil {
		return err
	}
	encoded, err := x.store.ReadScopeIndex().Get(indexStateSpace, []byte(i.name))
	if i.state, i.last = (indexState{name: i.name}), nil; encoded != nil {
		i.state, err = decodeIndexState(encoded)
	} else if err == nil {
		err = i.deleteUnfinishedIndexOfFormat5()
	}
	if err == nil && i.name != sharedName {
		err = i.loadFilter()
	}
	var random [8]byte
	if err := cmp.Or(err, x.store.ReadRandom(random[:])); err != nil {
		return err
	}
	return x.router.runLocked(ctx, func() error {
		x.router.activate(i.subscription, &i.state)
		i.run = max(1, binary.BigEndian.Uint64(random[:]))
		return nil
	})
}

func (i *index) loadFilter() error {
	slot := i.subscription.slot
	elements := append(make([]filterElement, 0, i.state.entryCount+1), newFilterElement(authorTable, encodeAuthorOwner(i.name), slot))
	for component := range i.state.values {
		elements = append(elements, newFilterElement(rootValueTable, []byte(component), slot))
	}
	err := i.scanEntries(nil, func(id derive.RowID, held entry) {
		elements = held.appendElements(elements, id.Table, []byte(id.Key), true, slot)
	})
	i.indexer.router.filter.addElements(elements)
	return err
}

func (i *index) deleteStored() error {
	return i.indexer.store.DeleteScopeIndex([]kv.Space{i.entrySpace, i.changeSpace}, i.newStateWrite(nil))
}

func (i *index) newStateWrite(encoded []byte) kv.Layer {
	var state kv.Run
	state.Add([]byte(i.name), encoded)
	return kv.Layer{indexStateSpace: {&state}}
}

// openList returns a reader whose cursor the caller closes.
func (i *index) openList() listReader {
	return listReader{&i.state.list, i.indexer.store.ReadScopeIndex().NewCursor(i.changeSpace)}
}

// scanEntries visits the entries whose keys, a table ID and a birth key, start with prefix.
func (i *index) scanEntries(prefix []byte, visit func(derive.RowID, entry)) error {
	return i.indexer.scanSpace(i.indexer.store.ReadScopeIndex(), i.entrySpace, prefix, func(key, stored []byte) error {
		id := decodeEntryKey(key)
		held, err := decodeEntry(id.Key, stored)
		visit(id, held)
		return err
	})
}

// listHeldRecords adds the changes of a whole copy to changes.
func (i *index) listHeldRecords(changes tableChanges) error {
	return i.scanEntries(nil, func(id derive.RowID, held entry) {
		if held.isHeld {
			changes.addChange(Change{RowID: id, IsUnaltered: held.isUnaltered()})
		}
	})
}

// passPurpose says what the index stores with a pass. The zero value is that of a pass in the background.
type passPurpose struct {
	// isRequested is true if a node gets the cursor. isStreamed is true if it gets that before the pass ends, so there must be a new sequence.
	isRequested, isStreamed bool
	// isUsed is true if the index must not expire.
	isUsed bool
	// sharedSequence is the last sequence of the shared tables' list at the pass's view.
	sharedSequence uint64
}

// runPass decides and stores p. The work also serves the scope's other nodes, so it does not end with a request.
func (i *index) runPass(p *pass, purpose passPurpose) error {
	defer close(p.stored)
	if i.state.isOfFormat5 {
		p.addKeysWrittenInFormat5()
	}
	if p.err = p.decideTables(); p.err == nil {
		p.err = i.storePass(p, purpose)
	}
	r, hasNewKeys := &i.indexer.router, false
	if p.err == nil {
		i.last, hasNewKeys = p.withoutView(), p.elements != nil
		r.filter.addElements(p.elements)
		for _, work := range p.tables {
			for _, done := range work.tasks {
				hasNewKeys = hasNewKeys || done.elements != nil // even if the router has added them meanwhile
				r.filter.addElements(done.elements)
			}
			work.tasks, work.parents = nil, nil
		}
	}
	i.endPass(p.input, hasNewKeys, p.err)
	p.input = passInput{}
	return p.err
}

// endPass follows router.takeMarks.
func (i *index) endPass(input passInput, hasNewKeys bool, cause error) {
	r := &i.indexer.router
	_ = r.runLocked(context.Background(), func() error { // the router has started
		if cause == nil {
			r.finishPass(i.subscription, input, hasNewKeys)
		} else {
			r.cancelPass(i.subscription, input)
			i.run = 0
		}
		return nil
	})
}

// storePass writes the result of done as the next sequence. A cursor is usable only afterwards, so the stored one of its run includes it after a crash too.
func (i *index) storePass(done *pass, purpose passPurpose) (err error) {
	x, state, writes := i.indexer, i.state, kv.Layer{}
	var changes [][]Change
	for _, table := range slices.Sorted(maps.Keys(done.tables)) {
		work := done.tables[table]
		var entries []*kv.Run
		for _, task := range work.tasks {
			entries, state.entryCount = append(entries, &task.entries), uint64(int64(state.entryCount)+task.addedEntryCount)
		}
		if work.roundCount > 1 {
			entries = []*kv.Run{kv.CombineRuns(entries...)}
		}
		for _, run := range entries {
			writes.AddRun(i.entrySpace, run)
		}
		if len(work.changes) > 0 {
			changes = append(changes, work.changes)
		}
	}
	var sharedStart *uint64
	if state.revision == 0 {
		state.sharedSequence = purpose.sharedSequence
	} else if purpose.isRequested && purpose.sharedSequence != state.sharedSequence {
		sharedStart, state.sharedSequence = new(state.sharedSequence), purpose.sharedSequence
	}
	var parts kv.SortedRuns
	if changes != nil || sharedStart != nil || purpose.isStreamed {
		parts, err = state.list.addSequence(x.getPool(), changes, sharedStart)
	}
	cursor := scope.Cursor{Run: i.run, Sequence: state.list.lastSequence, CommitCount: done.View.GetCommitCount()}
	if purpose.isUsed && (state.revision == 0 || x.store.GetAge()-state.lastUsedAge >= 24*time.Hour) {
		state.lastUsedAge = x.store.GetAge()
	} else if len(writes) == 0 && state.list.lastSequence == i.state.list.lastSequence && state.revision == done.input.revisions.Revision &&
		state.pinSignature == done.pinSignature && maps.Equal(state.values, done.values) && (!purpose.isRequested || cursor == i.durableCursor) {
		return nil
	}
	state.list.setCursor(cursor)
	state.vector, state.revision, state.values, state.pinSignature = done.listAuthorTips(), done.input.revisions.Revision, done.values, done.pinSignature
	state.isOfFormat5 = false
	stored := i.openList().stored
	deletions, trimErr := state.list.trimSequences(stored, changesPerEntry*state.entryCount+uint64(x.keyLimit))
	kv.CloseCursor(stored, &trimErr)
	if err := cmp.Or(err, trimErr); err != nil {
		return err
	}
	for _, run := range append(kv.SortedRuns{deletions}, parts...) {
		writes.AddRun(i.changeSpace, run)
	}
	maps.Copy(writes, i.newStateWrite(state.encode()))
	if err := x.store.WriteScopeIndex(x.lifetime, writes); err != nil {
		return err
	} else if i.state = state; purpose.isRequested {
		x.store.SyncScopeIndex()
		i.durableCursor = cursor
	}
	return nil
}
