package scoping

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	// keysPerTask is a few milliseconds of work.
	keysPerTask = 1024
	// scannedKeysPerLookup is the number of conflicts or entries that a scan reads in the time of one lookup.
	scannedKeysPerLookup = 8
	// concurrentTableCount lets the serial steps of one table overlap the decisions of the next.
	concurrentTableCount = 3
)

// pass is one update of an index. It decides its candidates table by table, parents first, and adds the records that a changed decision can affect.
type pass struct {
	*Membership
	index  *index
	input  passInput
	tables map[commit.TableID]*tableWork
	// getNewEpochs describes the commits that the index lacks.
	getNewEpochs func() map[causal.Epoch]newEpoch
	elements     []filterElement // of values and pins
	// hasAllParents is true if tableWork.parents has every entry.
	hasAllParents bool

	// stored is closed when the pass has failed with err, or the index has stored it.
	stored chan struct{}
	err    error
}

type newEpoch struct {
	firstSequence uint64
	isOfAuthor    bool
}

// tableWork is the candidates and the results of one table.
type tableWork struct {
	rule *scope.Rule
	// isWhole is true if the candidates include every record that has an entry or needs one.
	isWhole bool
	marked  [][]candidate // oldest first
	found   []candidate
	decided [][]candidate // each by ascending key
	// references has the ascending keys of the parents, or root values, whose regular records are candidates.
	references      [][]byte
	conflictingKeys keySet
	scannedPrefixes map[string]bool // of unique conflicts

	// finished is closed when the following fields are final.
	finished chan struct{}
	err      error
	tasks    []*decisionTask
	// roundCount is the number of ascending series in tasks.
	roundCount int
	changes    []Change // by ascending key
	// parents has the result of entry.getParentFingerprint for each decided record, if the table has children. In a large pass, it has all.
	parents map[string]uint64
	// changedParents and createdParents have the present keys whose children can have another decision.
	changedParents, createdParents [][]byte
}

func newPass(updated *index, membership *Membership, input passInput) *pass {
	p := &pass{Membership: membership, index: updated, input: input, tables: map[commit.TableID]*tableWork{}, stored: make(chan struct{})}
	for id, rule := range membership.Rules.ByTable {
		p.tables[id] = &tableWork{rule: rule, finished: make(chan struct{})}
	}
	p.hasAllParents = input.count >= keysPerTask && uint64(input.count*scannedKeysPerLookup) >= updated.state.entryCount
	p.getNewEpochs = sync.OnceValue(func() map[causal.Epoch]newEpoch {
		epochs := map[causal.Epoch]newEpoch{}
		for _, added := range input.routed.ListMissing(input.indexed) {
			epochs[added.Epoch] = newEpoch{added.First, p.isAuthorNode(p.View.GetNodeName(causal.Dot{Epoch: added.Epoch, Sequence: added.First}))}
		}
		return epochs
	})
	return p
}

// isIndexed reports whether the index of m has the records of the table of rule.
func (m *Membership) isIndexed(rule *scope.Rule) bool {
	return rule.HasMembers() && (rule.Kind == scope.KindShared) == (m.Name == sharedName)
}

func (p *pass) decideTables() error {
	if err := p.addCandidates(); err != nil {
		return err
	}
	pool, checkReads := p.index.indexer.getPool(), p.View.Store.GetGraph().WatchReads()
	if pool.Size = min(pool.Size, concurrentTableCount); p.input.count < keysPerTask && p.index.state.revision > 0 {
		pool.Size = 1
	}
	return pool.Run(len(p.Rules.Ordered), func(position int) error {
		work := p.tables[p.Rules.Ordered[position].Table.ID]
		defer close(work.finished)
		if work.rule.Parent != nil {
			parent := p.tables[work.rule.Parent.Table.ID]
			waitForParent := func() {
				select {
				case <-parent.finished:
					work.err = parent.err
				case <-pool.Context.Done(): // the parent's task may never start
					work.err = pool.Context.Err()
				}
			}
			if pool.Size > 1 {
				concurrent.RunWithoutCore(waitForParent)
			} else {
				waitForParent()
			}
		}
		if work.err == nil {
			work.err = cmp.Or(p.decideTable(work), checkReads())
		}
		return work.err
	})
}

func (p *pass) decideTable(work *tableWork) (err error) {
	if err := cmp.Or(p.addReferringRows(work), p.loadParents(work)); err != nil {
		return err
	}
	for len(work.found)+len(work.marked) > 0 { // a decision can add keys of its own table
		candidates, firstTask := work.takeCandidates(), len(work.tasks)
		if work.conflictingKeys == nil && p.isIndexed(work.rule) {
			if work.conflictingKeys, err = p.findConflictingKeys(p.index.indexer.lifetime, work.rule, scannedKeysPerLookup*len(candidates)); err != nil {
				return err
			}
		}
		for part := range slices.Chunk(candidates, keysPerTask) {
			work.tasks = append(work.tasks, &decisionTask{pass: p, work: work, candidates: part})
		}
		p.index.indexer.decidedCount.Add(int64(len(candidates)))
		tasks := work.tasks[firstTask:]
		if err := p.index.indexer.getPool().Run(len(tasks), func(index int) error { return tasks[index].run(len(candidates)) }); err != nil {
			return err
		} else if err := p.addResults(work, tasks); err != nil {
			return err
		}
	}
	work.decided, work.roundCount = nil, len(work.decided)
	return p.addChildren(work)
}

// loadParents reads the entries of a table with children at once, if that is cheaper than a lookup for each child.
func (p *pass) loadParents(work *tableWork) error {
	if len(work.rule.Children) == 0 {
		return nil
	} else if work.parents = map[string]uint64{}; !p.hasAllParents || work.isWhole {
		return nil
	}
	return p.index.scanEntries(kv.EncodeNumbers(uint64(work.rule.Table.ID)), func(id derive.RowID, held entry) {
		work.parents[id.Key] = held.getParentFingerprint(id.Key)
	})
}

// addResults combines one round of tasks.
func (p *pass) addResults(work *tableWork, tasks []*decisionTask) (err error) {
	changes := make([][]Change, len(tasks))
	for position, done := range tasks {
		changes[position], done.changes = done.changes, nil
		for _, parent := range done.parents {
			work.parents[parent.key] = parent.fingerprint
		}
		work.changedParents, work.createdParents = append(work.changedParents, done.changedParents...), append(work.createdParents, done.createdParents...)
		for _, key := range done.linkedKeys {
			work.addKey([]byte(key))
		}
		for _, prefix := range done.uniquePrefixes {
			if work.scannedPrefixes == nil {
				work.scannedPrefixes = map[string]bool{}
			}
			if !work.scannedPrefixes[string(prefix)] {
				work.scannedPrefixes[string(prefix)], err = true, cmp.Or(err, p.index.indexer.scanConflictingKeys(p.Membership, work.rule, prefix, work.addKey))
			}
		}
	}
	work.changes = mergeChanges(work.changes, slices.Concat(changes...), 0)
	return err
}

// decisionTask decides ascending candidates of one table.
type decisionTask struct {
	pass       *pass
	work       *tableWork
	candidates []candidate
	selector   *Selector

	changes         []Change
	writers         []causal.Dot // holds each Change.Writers
	entries         kv.Run
	addedEntryCount int64
	elements        []filterElement
	parents         []parentKey // by birth key
	linkedKeys      []string
	// uniquePrefixes names the conflicts of other rows whose verdicts can depend on a changed record.
	uniquePrefixes                 [][]byte
	changedParents, createdParents [][]byte
}

func (t *decisionTask) run(tableKeyCount int) (err error) {
	p, rule := t.pass, t.work.rule
	t.selector = p.NewSelector()
	t.selector.findKnownParent, t.selector.reusedRecord = p.findIndexedParent, new(merge.Record)
	t.selector.mayHaveEntryConflict = func(table commit.TableID, presentKey []byte) bool {
		return p.tables[table].conflictingKeys.mayHaveKey(table, presentKey)
	}
	rows, entries := t.selector.newRowReader(rule, len(t.candidates), tableKeyCount), p.View.Store.ReadScopeIndex().NewLookupCursor(p.index.entrySpace, 0, 0)
	defer rows.close(&err)
	defer kv.CloseCursor(entries, &err)
	isSelected := p.isIndexed(rule) || rule.Kind == scope.KindShared && p.index.state.isOfFormat5
	if p.index.state.revision > 0 || p.index.state.isOfFormat5 {
		t.changes = make([]Change, 0, len(t.candidates))
	}
	entryKey := kv.EncodeNumbers(uint64(rule.Table.ID))
	for _, decided := range t.candidates {
		var selection Selection
		if isSelected {
			if selection, err = t.selector.selectRecord(rule, decided.key, rows.read(decided), false); err != nil {
				return err
			}
		}
		entryKey = append(entryKey[:8], decided.key...)
		key, encoded := string(decided.key), entries.Lookup(entryKey)
		before, err := decodeEntry(key, encoded)
		if err != nil {
			return err
		}
		after := newEntry(rule.Table.ID, selection)
		if t.addChange(decided, key, before, after, selection.Record); !p.isIndexed(rule) {
			after = entry{}
		}
		t.addEntry(decided, entryKey, encoded, before, after)
		t.addDependents(decided, key, before, after, selection)
	}
	err, t.selector, t.candidates = t.selector.err, nil, nil
	return err
}

func (t *decisionTask) addChange(decided candidate, key string, before, after entry, record *merge.Record) {
	// A node that has written a record keeps it until a download names it.
	if t.changes == nil || before.fingerprint == after.fingerprint && before.isAltered == after.isAltered && !decided.isWritten {
		return
	}
	change := Change{RowID: derive.RowID{Table: t.work.rule.Table.ID, Key: key}, IsUnaltered: after.isUnaltered(), Fingerprint: after.fingerprint, Stored: decided.stored}
	change.LastSequence = t.pass.index.state.list.lastSequence + 1
	if before.fingerprint != after.fingerprint && after.isUnaltered() && !before.isAltered {
		change.Writers = t.findWriters(record, before.isHeld)
	}
	t.changes = append(t.changes, change)
}

// findWriters returns the Change.Writers of record, which is unaltered and was so before.
func (t *decisionTask) findWriters(record *merge.Record, wasHeld bool) []causal.Dot {
	start, epochs := len(t.writers), t.pass.getNewEpochs()
	for index := range record.Versions {
		dot := record.Versions[index].Dot
		if index > 0 && dot == record.Versions[index-1].Dot || slices.Contains(t.writers[start:], dot) {
			continue
		}
		epoch, isNew := epochs[dot.Epoch]
		if isNew = isNew && dot.Sequence >= epoch.firstSequence; isNew && !epoch.isOfAuthor || !isNew && !wasHeld {
			t.writers = t.writers[:start]
			return nil
		} else if isNew {
			t.writers = append(t.writers, dot)
		}
	}
	return slices.Clip(t.writers[start:])
}

func (t *decisionTask) addEntry(decided candidate, entryKey, encodedBefore []byte, before, after entry) {
	var storage [64]byte
	encoded := after.appendTo(storage[:0], decided.key)
	if bytes.Equal(encoded, encodedBefore) {
		return
	} else if t.entries.Add(entryKey, encoded); after.isHeld && !before.isHeld {
		t.addedEntryCount++
	} else if before.isHeld && !after.isHeld {
		t.addedEntryCount--
	}
	if encoded != nil && t.pass.Name != sharedName {
		t.elements = after.appendElements(t.elements, t.work.rule.Table.ID, decided.key, !decided.isRouted, t.pass.index.subscription.slot)
	}
}

// addDependents adds the keys whose decisions can have changed with that of the record at key.
func (t *decisionTask) addDependents(decided candidate, key string, before, after entry, selection Selection) {
	rule := t.work.rule
	t.linkedKeys = append(t.linkedKeys, selection.linkedKeys...)
	if before.fingerprint != after.fingerprint && !t.work.isWhole && t.pass.isIndexed(rule) && (selection.hasMovedRow || t.selector.mayHaveEntryConflict(rule.Table.ID, decided.key)) {
		t.uniquePrefixes = append(t.uniquePrefixes, t.selector.listUniquePrefixes(rule, key)...)
	}
	if len(rule.Children) == 0 {
		return
	}
	if t.parents = append(t.parents, parentKey{key, after.getParentFingerprint(key)}); slices.Equal(before.parents, after.parents) {
		return
	}
	for _, parent := range slices.Concat(before.parents, after.parents) {
		if decided.isCreated && before.parents == nil && parent.key == key {
			t.createdParents = append(t.createdParents, decided.key)
		} else {
			t.changedParents = append(t.changedParents, []byte(parent.key))
		}
	}
}

// findIndexedParent returns the usual parent, which has its birth key and one insert, without reading it or its ancestors. Its table is decided.
func (p *pass) findIndexedParent(table commit.TableID, key []byte) (*scope.Parent, error) {
	work := p.tables[table]
	if fingerprint, isKnown := work.parents[string(key)]; isKnown {
		return scope.DecodeParent(fingerprint), nil
	} else if p.hasAllParents || work.isWhole {
		return nil, nil
	}
	encoded, readErr := p.View.Store.ReadScopeIndex().Get(p.index.entrySpace, append(kv.EncodeNumbers(uint64(table)), key...))
	held, err := decodeEntry(string(key), encoded)
	return scope.DecodeParent(held.getParentFingerprint(string(key))), cmp.Or(readErr, err)
}

// listUniquePrefixes returns the key prefix of each unique conflict of a row in the record at key.
func (s *Selector) listUniquePrefixes(rule *scope.Rule, key string) (prefixes [][]byte) {
	if !slices.ContainsFunc(s.listBrokenConstraints(rule.Table), func(broken constraint) bool { return broken.conflict.Kind == merge.ConflictUnique }) {
		return nil
	}
	for row := range s.loadRecord(rule.Table, key).IterateRows() {
		for _, open := range s.listEntryConflicts(rule.Table, row) {
			if open.Conflict.Kind == merge.ConflictUnique {
				prefixes = append(prefixes, derive.EncodeConflictKey(open.Conflict, open.ConstraintValue, nil))
			}
		}
	}
	return prefixes
}
