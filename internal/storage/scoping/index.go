package scoping

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	noSlot                     = -1
	notRequested time.Duration = -1
	// maxRunCount is the number of a server's starts after which a cursor gives a whole copy.
	maxRunCount = 256
	// The list of changes is cut at changesPerEntry times the scope's size, plus Indexer.keyLimit. A node that lacks more needs most of the scope.
	changesPerEntry = 8
	changesPerPart  = 1024
)

// index is the index of one scope. Its user holds lock.
type index struct {
	indexer                 *Indexer
	name                    string
	lock                    *semaphore.Weighted
	entrySpace, changeSpace kv.Space
	slot                    int

	// run is zero until state is loaded.
	run   uint64
	state indexState
	// last is the membership of the last refresh in this run, without its view, and indexed the commits of that or of state.
	last    *Membership
	indexed *causal.CommitSet
	// storedCommitCount is the size of state.vector, or zero.
	storedCommitCount uint64
	// additions lists the keys that the filter has got since minGeneration.
	additions     []addition
	minGeneration uint64
}

// addition is the keys that a write of an earlier generation did not find in the filter.
type addition struct {
	generation uint64
	keys       []derive.RowID
}

// load starts a run. It gives the filter the stored keys before the first view is acquired, so that few keys are additions.
func (i *index) load(ctx context.Context) error {
	x := i.indexer
	if i.slot == noSlot {
		slot, isAdded := x.watcher.addWatch()
		if !isAdded {
			return fmt.Errorf("this process has served %d scopes, which is the limit", slotMask+1)
		}
		i.slot = slot
	}
	encoded, err := x.store.ReadScopeIndex().Get(indexStateSpace, []byte(i.name))
	if i.state, i.last = (indexState{name: i.name}), nil; encoded != nil {
		i.state, err = decodeIndexState(encoded)
	} else if err == nil {
		err = i.deleteStored()
	}
	var hashes []keyHash
	i.storedCommitCount = 0
	scanErr := i.scanEntries(func(id derive.RowID, held entry) {
		for _, watched := range listWatchedKeys(id, held) {
			hashes = append(hashes, hashKey(id.Table, []byte(watched.Key)))
		}
	})
	var random [8]byte
	if err := errors.Join(err, scanErr, x.store.ReadRandom(random[:]), x.store.SetChangeWatcher(ctx, &x.watcher)); err != nil {
		return err
	}
	x.watcher.addKeys(i.slot, hashes)
	i.run, i.indexed = max(1, binary.BigEndian.Uint64(random[:])), x.store.GetGraph().Expand(i.state.vector)
	return nil
}

// listWatchedKeys returns the keys that the filter needs for the entry of the record id.
func listWatchedKeys(id derive.RowID, held entry) (keys []derive.RowID) {
	if held.isHeld {
		keys = append(keys, id)
	}
	for _, parent := range held.parents {
		if parent.key != id.Key {
			keys = append(keys, derive.RowID{Table: id.Table, Key: parent.key})
		}
	}
	return keys
}

func (i *index) deleteStored() error {
	return i.indexer.store.WriteScopeIndex([]kv.Space{i.entrySpace, i.changeSpace}, i.newStateWrite(nil))
}

func (i *index) newStateWrite(encoded []byte) kv.Layer {
	var state kv.Run
	state.Add([]byte(i.name), encoded)
	return kv.Layer{indexStateSpace: {&state}}
}

// refreshInBackground stores the latest commits, so that the next start reads little of the log.
func (i *index) refreshInBackground() error {
	membership, err := i.refresh(i.indexer.lifetime, notRequested)
	if err == nil {
		membership.View.Release()
	}
	return err
}

// refresh makes the index describe the latest view, and returns that. usedAge is the store's age if a node has asked, and else notRequested.
func (i *index) refresh(ctx context.Context, usedAge time.Duration) (membership *Membership, err error) {
	if i.run == 0 {
		if err := i.load(ctx); err != nil {
			return nil, err
		}
	}
	if membership, err = i.indexer.acquireMembership(i.name, i.last); err != nil {
		return nil, err
	}
	// The work also serves the scope's other nodes, and an unfinished one would have to be repeated for the whole scope.
	if err = i.applyMembership(i.indexer.lifetime, membership, usedAge); err != nil {
		i.run = 0
		membership.View.Release()
		return nil, err
	}
	return membership, nil
}

func (i *index) applyMembership(ctx context.Context, membership *Membership, usedAge time.Duration) error {
	pass := newPass(ctx, i, membership)
	pass.signature, pass.err = hashDefinition(membership)
	hasSameRules := i.last != nil && i.last.Rules == membership.Rules && maps.Equal(i.last.values, membership.values)
	if !hasSameRules {
		var hashes []keyHash
		for component := range membership.values {
			hashes = append(hashes, hashKey(rootValueTable, []byte(component)))
		}
		_, i.minGeneration = i.indexer.watcher.addKeys(i.slot, hashes)
	}
	dirtyKeys, oldestGeneration := i.indexer.watcher.takeDirtyKeys(i.slot, membership.View.GetCommitCount())
	hasAllMarkers := len(i.state.runs) > 0 && i.state.ruleSignature == hashRules(membership)
	if hasSameRules && oldestGeneration >= i.minGeneration {
		pass.addDirtyKeys(dirtyKeys, i.last.pins)
		for _, added := range i.additions {
			if added.generation > oldestGeneration {
				pass.addWithChildren(added.keys)
			}
		}
	} else if hasAllMarkers = hasAllMarkers && pass.addLoggedKeys(); hasAllMarkers && pass.signature != i.state.definitionSignature {
		pass.addWholeScope()
	}
	if !pass.addWrittenKeys() || !hasAllMarkers {
		pass.addAllMarkers()
		pass.addWholeScope()
	}
	if err := pass.run(); err != nil {
		return err
	}
	previousGeneration := i.minGeneration
	if i.addToFilter(pass.watchedKeys); !hasSameRules || i.minGeneration != previousGeneration {
		// A write that has overlapped this pass has incomplete marks, and needs a slower pass, for which no node should wait.
		i.indexer.runLater(backgroundDelay, func() error { return i.indexer.useIndex(ctx, i.name, (*index).refreshInBackground) })
	}
	i.last, i.indexed = new(*membership), membership.View.SelectCommits()
	i.last.View = nil // it would keep the conflicts of all later writes in memory
	return i.writeChanges(pass, usedAge)
}

// hashRules identifies the values and tables that decide which markers the scope has.
func hashRules(m *Membership) uint64 {
	encoded := []byte(strings.Join(slices.Sorted(maps.Keys(m.values)), ""))
	for _, rule := range m.Rules.Ordered {
		if rule.Positions != nil {
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(rule.Table.ID))
		}
	}
	return xxhash.Sum64(encoded)
}

// hashDefinition identifies all that decides the scope's records, apart from rows.
func hashDefinition(m *Membership) (uint64, error) {
	signature, err := m.View.DigestSchema()
	definitions := m.Rules.Definitions
	rules, _ := json.Marshal([]any{definitions.Root, definitions.RootClock, definitions.HasOtherRoots, definitions.Tables, commit.SemanticsVersion}) // cannot fail
	for component := range m.values {
		signature += xxhash.Sum64String(component)
	}
	for pin, inserts := range m.pins {
		signature += xxhash.Sum64(pin.Append(fmt.Append(nil, "pin", inserts)))
	}
	return signature + xxhash.Sum64(rules), err
}

func (i *index) addToFilter(keys []derive.RowID) {
	hashes := make([]keyHash, len(keys))
	for position, key := range keys {
		hashes[position] = hashKey(key.Table, []byte(key.Key))
	}
	positions, generation := i.indexer.watcher.addKeys(i.slot, hashes)
	if len(positions) == 0 {
		return
	}
	added, keyCount := addition{generation: generation}, 0
	for _, position := range positions {
		added.keys = append(added.keys, keys[position])
	}
	i.additions = append(i.additions, added)
	for position, earlier := range slices.Backward(i.additions) {
		if keyCount += len(earlier.keys); keyCount > i.indexer.keyLimit || len(i.additions)-position > maxRunCount {
			i.minGeneration, i.additions = max(i.minGeneration, earlier.generation), slices.Delete(i.additions, 0, position+1)
			break
		}
	}
}

// writeChanges stores the result of done as the next sequence. A cursor is given out only afterwards, so the stored one of its run includes it after a crash too.
func (i *index) writeChanges(done *pass, usedAge time.Duration) error {
	state, isNew := &i.state, len(i.state.runs) == 0
	isNewRun, signature := isNew || state.runs[len(state.runs)-1].Run != i.run, hashRules(done.Membership)
	if len(done.changes)+len(done.entries.Entries) == 0 && !isNewRun && done.signature == state.definitionSignature &&
		usedAge-state.lastUsedAge < 24*time.Hour && done.View.GetCommitCount() == i.storedCommitCount {
		return nil
	} else if isNewRun {
		state.runs = append(state.runs[max(0, len(state.runs)+1-maxRunCount):], scope.Cursor{Run: i.run})
	}
	var parts kv.Run
	if !isNew && len(done.changes) > 0 {
		state.lastSequence, state.changeCount = state.lastSequence+1, state.changeCount+uint64(len(done.changes))
		for changes := range slices.Chunk(done.changes, changesPerPart) {
			var encoded []byte
			for index := range changes {
				encoded = changes[index].appendTo(encoded)
			}
			parts.Add(kv.EncodeNumbers(state.lastSequence, uint64(len(parts.Entries))), encoded)
		}
	}
	state.runs[len(state.runs)-1] = scope.Cursor{Run: i.run, Sequence: state.lastSequence, CommitCount: done.View.GetCommitCount()}
	state.entryCount, state.ruleSignature = uint64(int64(state.entryCount)+done.addedEntryCount), signature
	state.vector, state.lastUsedAge = done.View.GetVector(), max(state.lastUsedAge, usedAge)
	state.definitionSignature, i.storedCommitCount = done.signature, done.View.GetCommitCount()
	if err := i.trimChanges(&parts); err != nil {
		return err
	}
	writes, entries := i.newStateWrite(state.encode()), done.entries.Entries
	// A crash between two batches leaves the index without a state, and so starts a new one.
	for ; len(entries) > i.indexer.keyLimit; entries = entries[i.indexer.keyLimit:] {
		batch := i.newStateWrite(nil)
		batch.AddRun(i.entrySpace, &kv.Run{Data: done.entries.Data, Entries: entries[:i.indexer.keyLimit]})
		if err := i.indexer.store.WriteScopeIndex(nil, batch); err != nil {
			return err
		}
	}
	writes.AddRun(i.entrySpace, &kv.Run{Data: done.entries.Data, Entries: entries})
	writes.AddRun(i.changeSpace, &parts)
	return i.indexer.store.WriteScopeIndex(nil, writes)
}

// trimChanges adds to parts the deletions of the oldest sequences, while the list is too long.
func (i *index) trimChanges(parts *kv.Run) (err error) {
	state, maxChangeCount := &i.state, changesPerEntry*i.state.entryCount+uint64(i.indexer.keyLimit)
	if state.changeCount <= maxChangeCount {
		return nil
	}
	stored := i.indexer.store.ReadScopeIndex().NewCursor(i.changeSpace)
	defer kv.CloseCursor(stored, &err)
	for valid := stored.Seek(kv.EncodeNumbers(state.firstSequence + 1)); valid && err == nil; valid = stored.Next() {
		sequence := binary.BigEndian.Uint64(stored.GetKey())
		if sequence > state.firstSequence && state.changeCount <= maxChangeCount {
			break
		}
		parts.Add(stored.GetKey(), nil)
		state.firstSequence, err = sequence, decodeChanges(stored.GetValue(), func(Change) { state.changeCount-- })
	}
	return err
}

func (i *index) scanEntries(visit func(derive.RowID, entry)) error {
	return i.indexer.store.ReadScopeIndex().ScanPrefix(i.entrySpace, nil, func(key, stored []byte) error {
		id := decodeEntryKey(key)
		held, err := decodeEntry(id.Key, stored)
		visit(id, held)
		return err
	})
}
