package scoping

import (
	"bytes"
	"cmp"
	"context"
	"maps"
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

// keysPerTask is about 10 ms of work.
const keysPerTask = 1024

// scannedConflictsPerLookup is the number of conflicts that a scan reads in the time of one lookup.
const scannedConflictsPerLookup = 8

// pass is one update of an index. It decides its candidates, parents first, and adds the records that a changed decision can affect.
type pass struct {
	*Membership
	ctx             context.Context
	index           *index
	tables          map[commit.TableID]*tableWork
	scannedPrefixes map[derive.RowID]bool // by addConflictingRows
	// isWhole is true if the candidates include every held record and every row of a conflict.
	isWhole   bool
	signature uint64 // of hashDefinition
	err       error  // the first

	entries         kv.Run
	addedEntryCount int64
	changes         []Change
	watchedKeys     []derive.RowID
}

// tableWork is the candidates of one table.
type tableWork struct {
	// isWritten has every candidate's birth key. It is true if a new commit of the scope's own nodes wrote there.
	isWritten map[string]bool
	pending   []string
	// conflictingKeys, unless nil, has the present key of each row with a foreign_key or unique conflict.
	conflictingKeys map[string]bool
	// parents has the entry.parents of the decided candidates.
	parents map[string][]parentKey
	// references has the parents' keys, or root values, whose rows are to be added. It is true if that includes rows without an index entry.
	// The tables of one parent share it, and getSortedReferences.
	references          map[string]bool
	getSortedReferences func() []string
	// hasChangedOwner is true if an existing row of the table, or of an ancestor, can have entered or left the scope.
	hasChangedOwner bool
}

func (w *tableWork) addKey(key string, isWritten bool) {
	wasWritten, isAdded := w.isWritten[key]
	if !isAdded {
		w.pending = append(w.pending, key)
	}
	if !isAdded || isWritten && !wasWritten {
		w.isWritten[key] = isWritten
	}
}

func newPass(ctx context.Context, updated *index, membership *Membership) *pass {
	p := &pass{Membership: membership, ctx: ctx, index: updated, tables: map[commit.TableID]*tableWork{}, scannedPrefixes: map[derive.RowID]bool{}}
	for id := range membership.Rules.ByTable {
		work := &tableWork{isWritten: map[string]bool{}, references: map[string]bool{}, parents: map[string][]parentKey{}}
		p.tables[id], work.getSortedReferences = work, sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(work.references)) })
	}
	for _, parent := range membership.Rules.ByTable {
		for _, child := range parent.Children {
			work, first := p.tables[child.Table.ID], p.tables[parent.Children[0].Table.ID]
			work.references, work.getSortedReferences = first.references, first.getSortedReferences
		}
	}
	return p
}

func (p *pass) recordError(err error) { p.err = cmp.Or(p.err, err, p.ctx.Err()) }

func (p *pass) addKey(table commit.TableID, key string) {
	if work := p.tables[table]; work != nil { // otherwise a later view has the table
		work.addKey(key, false)
	}
}

func (p *pass) addChildren(parent *scope.Rule, presentKey string, includesHidden bool) {
	if len(parent.Children) > 0 {
		references := p.tables[parent.Children[0].Table.ID].references
		references[presentKey] = references[presentKey] || includesHidden
	}
}

func (p *pass) run() error {
	level := slices.DeleteFunc(slices.Clone(p.Rules.Ordered), func(rule *scope.Rule) bool { return rule.Parent != nil })
	for len(level) > 0 && p.err == nil {
		p.addReferringRows(level)
		for p.err == nil && p.decidePending(level) {
		}
		var children []*scope.Rule
		for _, rule := range level {
			children = append(children, rule.Children...)
			if rule.Parent != nil && p.tables[rule.Parent.Table.ID].hasChangedOwner && !p.isWhole {
				p.tables[rule.Table.ID].hasChangedOwner = true
				p.addChildrenOfFormerParents(rule)
			}
		}
		level = children
	}
	return p.err
}

func (p *pass) runTasks(taskCount int, runTask func(index int) error) {
	p.recordError(concurrent.Pool{Context: p.ctx, Size: p.View.Store.GetOptions().WorkerCount}.Run(taskCount, runTask))
}

// decision is the result for one candidate.
type decision struct {
	before, after entry
	linkedKeys    []string
	// conflictPrefixes names the conflicts of other rows whose verdicts can depend on this record.
	conflictPrefixes [][]byte
	writers          []causal.Dot // as in Change
	// isNew is true if the record was first inserted after the previous pass.
	isNew bool
	// hasRewrittenMarker is Selection.hasRewrittenMarker.
	hasRewrittenMarker bool
}

// decidePending decides the pending keys of the tables of level, and returns false if there were none. A decision can add keys of its own table.
func (p *pass) decidePending(level []*scope.Rule) bool {
	type task struct {
		rule          *scope.Rule
		keys          []string
		decisions     []decision
		tableKeyCount int
	}
	var tasks []task
	level = slices.DeleteFunc(slices.Clone(level), func(rule *scope.Rule) bool { return len(p.tables[rule.Table.ID].pending) == 0 })
	p.runTasks(len(level), func(index int) error { return p.prepareTable(level[index]) })
	for _, rule := range level {
		work := p.tables[rule.Table.ID]
		for keys := range slices.Chunk(work.pending, keysPerTask) {
			tasks = append(tasks, task{rule, keys, make([]decision, len(keys)), len(work.pending)})
		}
		work.pending = nil
	}
	p.runTasks(len(tasks), func(index int) error {
		return p.decideRange(tasks[index].rule, tasks[index].keys, tasks[index].decisions, tasks[index].tableKeyCount)
	})
	for _, done := range tasks {
		for index := 0; index < len(done.keys) && p.err == nil; index++ {
			p.addDecision(done.rule, done.keys[index], &done.decisions[index])
		}
	}
	return len(tasks) > 0
}

// prepareTable sorts the pending keys of rule's table, and sets its conflictingKeys if that is cheaper than a lookup for each.
func (p *pass) prepareTable(rule *scope.Rule) (err error) {
	work := p.tables[rule.Table.ID]
	if slices.Sort(work.pending); work.conflictingKeys != nil || p.View.GetTableCounts(rule.Table.ID).Conflicts > scannedConflictsPerLookup*int64(len(work.pending)) {
		return nil
	}
	work.conflictingKeys, err = p.findConflictingKeys(p.ctx, rule)
	return err
}

// findConflictingKeys returns the present key of each row of rule's table with a foreign_key or unique conflict.
func (m *Membership) findConflictingKeys(ctx context.Context, rule *scope.Rule) (keys map[string]bool, err error) {
	keys = map[string]bool{}
	for _, kind := range []merge.ConflictKind{merge.ConflictForeignKey, merge.ConflictUnique} {
		err = cmp.Or(err, m.View.GetState().ScanPrefix(kv.GetConflictSpace(rule.Table.ID), []byte{byte(kind)}, func(key, stored []byte) error {
			keys[string(derive.DecodeConflict(rule.Table, key, stored).RowKey)] = true
			return ctx.Err()
		}))
	}
	return keys, err
}

func (p *pass) mayHaveEntryConflict(table commit.TableID, presentKey []byte) bool {
	keys := p.tables[table].conflictingKeys
	return keys == nil || keys[string(presentKey)]
}

func (p *pass) decideRange(rule *scope.Rule, keys []string, decisions []decision, tableKeyCount int) (err error) {
	selector, table := p.NewSelector(), rule.Table.ID
	selector.findKnownParent, selector.mayHaveEntryConflict = p.findIndexedParent, p.mayHaveEntryConflict
	rows := selector.state.NewPartialLookupCursor(kv.GetRowSpace(table), len(keys), tableKeyCount, selector.state.Counts[table].Rows)
	defer kv.CloseCursor(rows, &err)
	entries := p.View.Store.ReadScopeIndex().NewLookupCursor(p.index.entrySpace, 0, 0)
	defer kv.CloseCursor(entries, &err)
	for index, key := range keys {
		result := &decisions[index]
		selection, err := selector.selectRecord(rule, []byte(key), rows.Lookup([]byte(key)), false)
		if err == nil {
			result.before, err = decodeEntry(key, entries.Lookup(encodeEntryKey(derive.RowID{Table: table, Key: key})))
		}
		if err = cmp.Or(err, p.ctx.Err()); err != nil {
			return err
		}
		result.hasRewrittenMarker = selection.hasRewrittenMarker
		if result.after, result.linkedKeys = newEntry(table, selection), selection.linkedKeys; result.before.fingerprint == result.after.fingerprint {
			continue
		}
		if selection.Record != nil {
			p.findWriters(result, selection.Record)
		}
		if !p.isWhole {
			result.conflictPrefixes = selector.listUniquePrefixes(rule, key)
		}
	}
	return selector.err
}

// findIndexedParent returns the usual parent, which has its birth key and one insert, without reading it or its ancestors. Its table is decided.
func (p *pass) findIndexedParent(id derive.RowID) (*scope.Parent, error) {
	parents := p.tables[id.Table].parents[id.Key]
	if _, isCandidate := p.tables[id.Table].isWritten[id.Key]; !isCandidate {
		encoded, readErr := p.View.Store.ReadScopeIndex().Get(p.index.entrySpace, encodeEntryKey(id))
		held, err := decodeEntry(id.Key, encoded)
		if parents = held.parents; readErr != nil || err != nil {
			return nil, cmp.Or(readErr, err)
		}
	}
	for _, parent := range parents {
		if parent.key == id.Key {
			return scope.DecodeParent(parent.fingerprint), nil
		}
	}
	return nil, nil
}

// findWriters sets the writers and isNew of result, whose entry after is that of record.
func (p *pass) findWriters(result *decision, record *merge.Record) {
	hasOldVersion, isDerivable := false, !result.before.isAltered && !result.after.isAltered
	for index := range record.Versions {
		dot := record.Versions[index].Dot
		if index > 0 && dot == record.Versions[index-1].Dot || slices.Contains(result.writers, dot) {
			continue
		} else if p.index.indexed.Covers(dot) {
			hasOldVersion = true
		} else if result.writers = append(result.writers, dot); !p.isAuthorNode(p.View.GetNodeName(dot)) {
			isDerivable = false
		}
	}
	if result.isNew = !hasOldVersion && record.IsPlain() && record.Versions[0].Kind == commit.KindWrite; !isDerivable || hasOldVersion && !result.before.isHeld {
		result.writers = nil
	}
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

func (p *pass) addDecision(rule *scope.Rule, key string, result *decision) {
	id, before, after := derive.RowID{Table: rule.Table.ID, Key: key}, result.before, result.after
	if after.parents != nil {
		p.tables[id.Table].parents[key] = after.parents
	}
	for _, linked := range result.linkedKeys {
		p.addKey(id.Table, linked)
	}
	for _, prefix := range result.conflictPrefixes {
		p.addConflictingRows(id.Table, string(prefix))
	}
	// A node that has written a record keeps it until a download names it.
	if before.fingerprint != after.fingerprint || before.isAltered != after.isAltered || p.tables[id.Table].isWritten[key] {
		p.changes = append(p.changes, Change{RowID: id, IsUnaltered: after.isUnaltered(), Writers: result.writers, Fingerprint: after.fingerprint})
	}
	if encoded := after.encode(key); !bytes.Equal(before.encode(key), encoded) {
		p.entries.Add(encodeEntryKey(id), encoded)
		p.watchedKeys = append(p.watchedKeys, listWatchedKeys(id, after)...)
	}
	if after.isHeld && !before.isHeld {
		p.addedEntryCount++
	} else if before.isHeld && !after.isHeld {
		p.addedEntryCount--
	}
	hasSameOwner := func(left, right parentKey) bool {
		return left.key == right.key && left.fingerprint|formerParentFlag == right.fingerprint|formerParentFlag
	}
	if result.hasRewrittenMarker || (!result.isNew || before.isHeld) && !slices.EqualFunc(before.parents, after.parents, hasSameOwner) {
		p.tables[id.Table].hasChangedOwner = true
	}
	if result.hasRewrittenMarker {
		for _, parentKey := range append([]string{key}, result.linkedKeys...) {
			p.addChildren(rule, parentKey, true)
		}
	}
	if p.isWhole || !slices.Equal(before.parents, after.parents) {
		// Every write of a row without an index entry is marked, so a new parent needs no search for those.
		for _, parent := range slices.Concat(before.parents, after.parents) {
			p.addChildren(rule, parent.key, p.isWhole || !result.isNew || before.isHeld)
		}
	}
}
