package scoping

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// routing is the routing of one batch. It visits the tables parents first, so that the filter has a new parent before its children are looked up.
type routing struct {
	*router
	shared       *Membership
	rewriteCount uint64
	// targets has the subscriptions of a replay. Otherwise it is nil, and all active ones get marks.
	targets map[*subscription]bool
	tables  map[commit.TableID]*routedTable
	// copyableBytes is what remains for copies of the records that are looked up.
	copyableBytes atomic.Int64
}

// routedTable is the changed records of one table.
type routedTable struct {
	rule *scope.Rule
	runs []routedRun // oldest first
	// sorted has each element of runs, by key.
	sorted          []extsort.Keyed[runPosition]
	conflictingKeys keySet
}

type routedRun struct {
	*recordRun
	hasValidCopies, isLogged bool
}

type runPosition struct{ run, index uint32 }

func (t *routedTable) getKey(position runPosition) []byte {
	rows := &t.runs[position.run].rows
	return rows.GetKey(rows.Entries[position.index])
}

func (t *routedTable) haveSameKey(left, right extsort.Keyed[runPosition]) bool {
	return bytes.Equal(t.getKey(left.Item), t.getKey(right.Item))
}

func (r *router) routeBatch(shared *Membership, routed *batch, rewriteCount uint64, targets map[*subscription]bool) error {
	if len(routed.writes) == 0 {
		return nil
	}
	g := &routing{router: r, shared: shared, rewriteCount: rewriteCount, targets: targets, tables: map[commit.TableID]*routedTable{}}
	// The view can lack a later rewrite.
	if routed.writes[len(routed.writes)-1].rewriteCount == rewriteCount {
		g.copyableBytes.Store(r.queue.maxStoredBytes - r.queue.storedBytes.Load())
	}
	if err := g.addConflicts(routed); err != nil {
		return err
	}
	for _, part := range routed.writes {
		for _, run := range part.runs {
			g.addRun(routedRun{run, part.rewriteCount == rewriteCount, part.isLogged})
		}
		if part.isUnobserved && part.isLogged {
			for _, marked := range r.subscriptions {
				marked.lacksSideEffects = marked.lacksSideEffects || g.isTarget(marked)
			}
		}
	}
	level := slices.DeleteFunc(slices.Clone(shared.Rules.Ordered), func(rule *scope.Rule) bool { return rule.Parent != nil })
	var entries []*ownerEntries
	for len(level) > 0 {
		tasks, err := g.routeLevel(level)
		if err != nil {
			return err
		}
		for _, done := range tasks {
			entries = append(entries, &done.entries)
		}
		var children []*scope.Rule
		for _, rule := range level {
			children = append(children, rule.Children...)
		}
		level = children
	}
	if targets != nil {
		return nil
	}
	return writeOwnerEntries(r.indexer.lifetime, r.indexer.store, entries...)
}

func (g *routing) isTarget(marked *subscription) bool {
	return marked != nil && marked.isActive && (g.targets == nil || g.targets[marked])
}

func (g *routing) addRun(run routedRun) {
	if g.tables[run.table] == nil {
		g.tables[run.table] = &routedTable{rule: g.shared.Rules.ByTable[run.table]}
	}
	g.tables[run.table].runs = append(g.tables[run.table].runs, run)
}

// addConflicts adds the rows of the opened and closed conflicts of routed, and the other rows of the unique ones.
func (g *routing) addConflicts(routed *batch) (err error) {
	prefixes, duplicates := map[derive.RowID]bool{}, map[commit.TableID]*recordRun{}
	for _, part := range routed.writes {
		for _, run := range part.conflicts {
			g.addRun(routedRun{recordRun: run})
		}
		maps.Copy(prefixes, part.uniquePrefixes)
	}
	for prefix := range prefixes {
		if rule := g.shared.Rules.ByTable[prefix.Table]; rule.HasMembers() {
			err = cmp.Or(err, g.indexer.scanConflictingKeys(g.shared, rule, []byte(prefix.Key), func(key []byte) {
				getRun(duplicates, prefix.Table).addRecord(key, nil, previousRegular)
			}))
		}
	}
	for _, run := range duplicates {
		g.addRun(routedRun{recordRun: run})
	}
	return err
}

func (g *routing) routeLevel(level []*scope.Rule) (tasks []*routingTask, _ error) {
	var tables []*routedTable
	for _, rule := range level {
		if table := g.tables[rule.Table.ID]; table != nil {
			tables = append(tables, table)
		}
	}
	pool := g.indexer.getPool()
	if err := pool.Run(len(tables), func(index int) error { return g.prepareTable(tables[index]) }); err != nil {
		return nil, err
	}
	for _, table := range tables {
		for remaining := table.sorted; len(remaining) > 0; {
			count := min(len(remaining), 4*keysPerTask)
			for count < len(remaining) && table.haveSameKey(remaining[count-1], remaining[count]) {
				count++
			}
			tasks, remaining = append(tasks, &routingTask{routing: g, table: table, positions: remaining[:count]}), remaining[count:]
		}
	}
	if err := pool.Run(len(tasks), func(index int) error { return tasks[index].run() }); err != nil {
		return nil, err
	}
	for _, done := range tasks {
		for marked, candidates := range done.candidates {
			marked.addRun(done.table.rule.Table.ID, markRun{candidates, g.rewriteCount})
		}
		for _, run := range done.children {
			// It precedes the table's writes, whose copies stay valid.
			g.addRun(routedRun{recordRun: run})
			runs := g.tables[run.table].runs
			g.tables[run.table].runs = slices.Insert(runs[:len(runs)-1], 0, runs[len(runs)-1])
		}
	}
	return tasks, nil
}

func (g *routing) prepareTable(table *routedTable) (err error) {
	count := 0
	for _, run := range table.runs {
		count += len(run.edits)
	}
	table.sorted = make([]extsort.Keyed[runPosition], 0, count)
	for runIndex, run := range table.runs {
		for index, entry := range run.rows.Entries {
			table.sorted = append(table.sorted, extsort.Keyed[runPosition]{Prefix: extsort.GetSortPrefix(run.rows.GetKey(entry)), Item: runPosition{uint32(runIndex), uint32(index)}})
		}
	}
	if extsort.SortByKey(table.sorted, table.getKey); table.rule.OwnerKey != nil {
		table.conflictingKeys, err = g.shared.findConflictingKeys(g.indexer.lifetime, table.rule, scannedKeysPerLookup*count)
	}
	return err
}

// routingTask routes one range of keys.
type routingTask struct {
	*routing
	table     *routedTable
	positions []extsort.Keyed[runPosition]
	selector  *Selector
	hasIndex  bool // of the table's owner key
	buffer    []byte
	// marked has the subscriptions of the current record, and writers those whose nodes have written it.
	marked, writers []*subscription

	candidates map[*subscription][]candidate
	elements   []filterElement
	entries    ownerEntries
	// changedParents has the keys under which an irregular child can have another decision, whichever scopes hold the parent.
	changedParents [][]byte
	children       map[commit.TableID]*recordRun
}

func (t *routingTask) run() (err error) {
	rule := t.table.rule
	t.selector, t.candidates, t.hasIndex = t.shared.NewSelector(), map[*subscription][]candidate{}, rule.FindIndex() != nil
	t.selector.mayHaveEntryConflict = t.table.conflictingKeys.mayHaveKey
	rows := t.selector.newRowReader(rule, len(t.positions), len(t.table.sorted))
	defer rows.close(&err)
	var record merge.Record
	routedCount, ownerColumns := int64(0), maskOwnerColumns(rule)
	for remaining := t.positions; len(remaining) > 0 && t.selector.err == nil; routedCount++ {
		count := 1
		for count < len(remaining) && t.table.haveSameKey(remaining[0], remaining[count]) {
			count++
		}
		routed, previous, columns := t.combineEdits(remaining[:count])
		if remaining = remaining[count:]; !rule.HasMembers() {
			routed.stored = nil // no later write would replace it
		} else if columns&ownerColumns == 0 && (rule.OwnerKey == nil || !t.table.conflictingKeys.mayHaveKey(rule.Table.ID, routed.key)) {
			t.routeUnmovedRecord(routed.key)
		} else {
			stored := rows.read(routed)
			t.routeRecord(t.selector.decodeInto(&record, rule.Table, routed.key, stored, false), previous)
			if routed.stored == nil && len(t.marked) > 0 && len(stored) <= maxCopiedRecordBytes && t.copyableBytes.Add(-int64(len(stored))) >= 0 {
				routed.stored = bytes.Clone(stored)
			}
		}
		for _, marked := range t.marked {
			if t.candidates[marked] == nil && len(t.candidates) == 0 {
				t.candidates[marked] = make([]candidate, 0, len(remaining)+1)
			}
			routed.isWritten = slices.Contains(t.writers, marked)
			t.candidates[marked] = append(t.candidates[marked], routed)
		}
	}
	t.indexer.routedCount.Add(routedCount)
	t.filter.addElements(t.elements)
	t.children = map[commit.TableID]*recordRun{}
	return cmp.Or(t.selector.err, t.indexer.scanOwnedRecords(rule.Table.ID, sortKeys(t.changedParents), func(_ []byte, table commit.TableID, key []byte) {
		if child := t.shared.Rules.ByTable[table]; child != nil && child.Parent == rule {
			getRun(t.children, table).addRecord(key, nil, previousRegular)
		}
	}))
}

// combineEdits returns the candidate for the edits of one record, and sets marked to the subscriptions of their writers.
func (t *routingTask) combineEdits(positions []extsort.Keyed[runPosition]) (combined candidate, previous previousState, columns columnMask) {
	t.marked, t.writers = t.marked[:0], t.writers[:0]
	for _, position := range positions {
		run, index := &t.table.runs[position.Item.run], int(position.Item.index)
		columns |= run.edits[index].columns
		if combined.stored, previous = nil, max(previous, run.edits[index].previous); run.hasValidCopies {
			combined.stored = run.rows.GetValue(run.rows.Entries[index])
		}
		for _, dot := range run.writers[run.getWriterStart(index):run.edits[index].writerEnd] {
			name := t.shared.authors.findScope(t.selector.epochs, dot)
			if name != "" && t.table.rule.Kind == scope.KindShared {
				name = sharedName
			}
			if writer := t.byName[name]; t.isTarget(writer) && !slices.Contains(t.writers, writer) && (!run.isLogged || !writer.indexed.Covers(dot)) {
				t.marked, t.writers = append(t.marked, writer), append(t.writers, writer)
			}
		}
	}
	combined.key, combined.isCreated, combined.isRouted = t.table.getKey(positions[0].Item), previous == previousAbsent, true
	return combined, previous, columns
}

func (t *routingTask) addSubscription(marked *subscription) {
	if t.isTarget(marked) && !slices.Contains(t.marked, marked) {
		t.marked = append(t.marked, marked)
	}
}

// addScopesOf marks the current record for the scopes that the filter has for a key or an owner.
func (t *routingTask) addScopesOf(table commit.TableID, key []byte) {
	t.filter.visitSlots(hashKey(table, key), func(slot int) { t.addSubscription(t.subscriptions[slot]) })
}

// maskOwnerColumns returns the columns whose writes can give a plain record of rule another owner.
func maskOwnerColumns(rule *scope.Rule) columnMask {
	if rule.Kind == scope.KindDropped {
		return allColumns
	}
	mask := maskColumn(commit.PresenceColumn) | maskColumn(commit.KeyColumn) | maskColumn(commit.SeparationColumn)
	for _, position := range rule.Positions {
		mask |= maskColumn(rule.Table.Columns[position].ID)
	}
	return mask
}

// routeUnmovedRecord is routeRecord for a plain record that keeps its owners and is no orphan. It needs no decoding: besides the scopes that hold
// the record, only one that has written it can gain it.
func (t *routingTask) routeUnmovedRecord(key []byte) {
	table := t.table.rule.Table.ID
	if t.table.rule.Kind == scope.KindShared {
		t.addSubscription(t.byName[sharedName])
		return
	}
	for _, writer := range t.marked {
		t.elements = append(t.elements, newFilterElement(table, key, writer.slot))
	}
	t.addScopesOf(table, key)
}

// routeRecord completes marked, and adds the filter's elements and the owner index's entries for record.
func (t *routingTask) routeRecord(record *merge.Record, previous previousState) {
	rule, key := t.table.rule, record.BirthKey
	addEntry := func(ownerTable commit.TableID, owner []byte) {
		t.entries.addEntry(ownerTable, owner, rule.Table.ID, key)
	}
	if rule.Kind == scope.KindShared {
		t.addSubscription(t.byName[sharedName])
		t.selector.visitOwners(rule, record, addEntry)
		return
	}
	t.addScopesOf(rule.Table.ID, key)
	reference, isRegular := t.selector.findRegularReference(rule, record, t.buffer[:0])
	parentKeys := [][]byte{key}
	if !isRegular {
		t.selector.visitOwners(rule, record, func(ownerTable commit.TableID, owner []byte) {
			t.addScopesOf(ownerTable, owner)
			addEntry(ownerTable, owner)
		})
		parentKeys = append(parentKeys, t.routeLinkedRecords(record)...)
	} else if reference != nil {
		if t.addScopesOf(getOwnerTable(rule), reference); !t.hasIndex {
			addEntry(getOwnerTable(rule), reference)
		}
		t.buffer = reference
	}
	for _, marked := range t.marked {
		for _, parentKey := range parentKeys {
			t.elements = append(t.elements, newFilterElement(rule.Table.ID, parentKey, marked.slot))
		}
	}
	if len(rule.Children) > 0 && (!isRegular || previous != previousRegular) {
		t.changedParents = append(t.changedParents, parentKeys...)
	}
}

// routeLinkedRecords adds the scopes of the records that share a decision with record. It returns the present keys of its moved rows.
func (t *routingTask) routeLinkedRecords(record *merge.Record) (presentKeys [][]byte) {
	rule := t.table.rule
	addRecord := func(key []byte) {
		t.addScopesOf(rule.Table.ID, key)
		t.selector.visitOwners(rule, t.selector.loadRecord(rule.Table, string(key)), t.addScopesOf)
	}
	for _, holder := range record.Forwarding.ListHolders() {
		if holder.Key != string(record.BirthKey) {
			addRecord([]byte(holder.Key))
		}
	}
	for row := range record.IterateRows() {
		if presentKey := row.GetKey(record.BirthKey); !bytes.Equal(presentKey, record.BirthKey) {
			t.addScopesOf(rule.Table.ID, presentKey)
			presentKeys = append(presentKeys, bytes.Clone(presentKey))
		}
		for _, separatedKey := range listSeparatedKeys(rule, row) {
			addRecord([]byte(separatedKey)) // without a late transfer, its own references count again
		}
		if former, _ := t.selector.findFormerRow(rule, row); former != nil {
			addRecord(former.BirthKey)
		}
	}
	return presentKeys
}

// rowReader returns the stored records of ascending candidates. It opens its cursor for the first that has no copy.
type rowReader struct {
	openCursor func() kv.Cursor
	cursor     kv.Cursor
}

// newRowReader returns a reader for keyCount of the tableKeyCount candidates of the table of rule.
func (s *Selector) newRowReader(rule *scope.Rule, keyCount, tableKeyCount int) *rowReader {
	return &rowReader{openCursor: func() kv.Cursor {
		return s.state.NewPartialLookupCursor(kv.GetRowSpace(rule.Table.ID), keyCount, tableKeyCount, s.state.Counts[rule.Table.ID].Rows)
	}}
}

// read returns a value that is valid until the next call.
func (r *rowReader) read(needed candidate) []byte {
	if needed.stored != nil {
		return needed.stored
	} else if r.cursor == nil {
		r.cursor = r.openCursor()
	}
	return r.cursor.Lookup(needed.key)
}

func (r *rowReader) close(err *error) {
	if r.cursor != nil {
		kv.CloseCursor(r.cursor, err)
	}
}

// sortKeys sorts keys, and returns them without repetitions.
func sortKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
