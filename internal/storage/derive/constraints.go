package derive

import (
	"bytes"
	"iter"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// parentLookupsPerTask splits the lookups in a heavily referenced table among workers.
const parentLookupsPerTask = 8192

// constraintTask finds conflict changes by reading the state after the row changes.
type constraintTask func(after State, report func(*schema.Table) *conflictChanges) error

// checkConstraints finds the foreign_key and unique conflicts that the index changes open and close.
// It reads only the values that changed, in key order.
func (f *FoldedRows) checkConstraints(pool concurrent.Pool, after State) error {
	var tasks []constraintTask
	var parents []*parentLookups
	for _, changed := range f.Tables {
		for ordinal, changes := range changed.IndexChanges {
			if len(changes.Entries) == 0 {
				continue
			}
			table, index := changed.table, changed.getIndex(ordinal)
			if index.Unique && index != table.Primary {
				tasks = append(tasks, checkUnique(table, index, changes))
			}
			for _, key := range table.ReferencedBy {
				if key.ParentIndex == index {
					tasks = append(tasks, checkChangedParents(key, changes))
				}
			}
			for _, key := range table.ForeignKeys {
				if key.ChildIndex == index {
					if after.Counts[table.ID].Conflicts > 0 {
						tasks = append(tasks, checkChangedChildren(key, changes))
					}
					parents = addParentLookups(parents, key, changes)
				}
			}
		}
	}
	if err := pool.Run(len(parents), func(index int) error { parents[index].sortGroups(f.trustsVerdicts); return nil }); err != nil {
		return err
	}
	for _, lookups := range parents {
		for groups := range slices.Chunk(lookups.groups, parentLookupsPerTask) {
			chargedCount := len(groups)
			if f.isInSteps {
				chargedCount = 0
			}
			tasks = append(tasks, lookups.checkAddedChildren(groups, chargedCount))
		}
	}
	return f.runConstraintTasks(pool, after, tasks)
}

func (f *FoldedRows) runConstraintTasks(pool concurrent.Pool, after State, tasks []constraintTask) error {
	reports := make([]map[*schema.Table]*conflictChanges, len(tasks))
	err := pool.Run(len(tasks), func(index int) error {
		return tasks[index](after, func(table *schema.Table) *conflictChanges {
			if reports[index] == nil {
				reports[index] = map[*schema.Table]*conflictChanges{}
			}
			if reports[index][table] == nil {
				reports[index][table] = new(conflictChanges)
			}
			return reports[index][table]
		})
	})
	for _, report := range reports {
		for table, changes := range report {
			f.addConflicts(table.ID, changes)
		}
	}
	return err
}

// checkUnique recounts the rows that hold each changed value of a UNIQUE index. If the value already has conflicts,
// every row that the change leaves alone has one, so it counts only to two.
func checkUnique(table *schema.Table, index *schema.Index, changes *kv.Run) constraintTask {
	return func(after State, report func(*schema.Table) *conflictChanges) (err error) {
		if after.IsScoped {
			return checkScopedUnique(table, index, changes)(after, report)
		}
		conflict := merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}
		stored, rows := newConflictReader(after, table, conflict), NewIndexReader(after, table, index, len(index.Positions))
		defer kv.CloseCursor(stored.cursor, &err)
		defer kv.CloseCursor(rows.Cursor, &err)
		var firstKey []byte
		for group := range groupByValue(changes, len(index.Positions)) {
			if !group.hasAddition && stored.isEmpty {
				continue
			}
			rowCount, hasConflicts := 0, stored.hasConflicts(group.value)
			for rowKey := range rows.FindRows(group.value) {
				if rowCount++; rowCount == 1 {
					firstKey = append(firstKey[:0], rowKey...)
					continue
				} else if hasConflicts {
					break
				} else if rowCount == 2 {
					report(table).require(conflict, group.value, firstKey)
				}
				report(table).require(conflict, group.value, rowKey)
			}
			if !hasConflicts {
				continue
			} else if rowCount < 2 {
				stored.reportObsolete(report, group.value)
				continue
			}
			for _, change := range changes.Entries[group.start:group.end] {
				if rowKey := GetRowKey(table, index, changes.GetKey(change)); change.IsDeletion() {
					report(table).obsolete.Add(EncodeConflictKey(conflict, group.value, rowKey), nil)
				} else {
					report(table).require(conflict, group.value, rowKey)
				}
			}
		}
		return nil
	}
}

func (r *conflictReader) hasConflicts(constraintValue []byte) bool {
	if r.isEmpty {
		return false
	}
	prefix := EncodeConflictKey(r.conflict, constraintValue, nil)
	return r.cursor.Seek(prefix) && bytes.HasPrefix(r.cursor.GetKey(), prefix)
}

func GetForeignKeyConflict(key *schema.ForeignKey) merge.Conflict {
	return merge.Conflict{Kind: merge.ConflictForeignKey, Subject: uint64(key.ID)}
}

// checkChangedParents closes the conflicts of children whose parent appeared, and opens those of
// children whose parent disappeared or lost its key to another row.
func checkChangedParents(key *schema.ForeignKey, changes *kv.Run) constraintTask {
	return func(after State, report func(*schema.Table) *conflictChanges) (err error) {
		conflict := GetForeignKeyConflict(key)
		stored := newConflictReader(after, key.Child, conflict)
		defer kv.CloseCursor(stored.cursor, &err)
		// An added entry without marks opens the conflicts of children that mean another holder of its UNIQUE value, or a later row with its key.
		checksAdditions := key.RefersToUniqueIndex() || after.Counts[key.Parent.ID].Marked > 0
		if stored.isEmpty && !checksAdditions && !hasRemovedOrMarked(changes) {
			return nil
		}
		parents := parentSet{source: after, reader: NewIndexReader(after, key.Parent, key.ParentIndex, key.ColumnCount)}
		children := NewIndexReader(after, key.Child, key.ChildIndex, key.ColumnCount)
		defer parents.close(&err)
		defer kv.CloseCursor(children.Cursor, &err)
		for group := range groupByValue(changes, key.ColumnCount) {
			// The removal of one holder of a UNIQUE value can end the collision that made a child of both uncertain.
			if (group.hasAddition || after.IsScoped || key.RefersToUniqueIndex()) && stored.hasConflicts(group.value) {
				stored.reportObsolete(report, group.value)
			} else if !checksAdditions &&
				!slices.ContainsFunc(changes.Entries[group.start:group.end], func(change kv.Entry) bool { return isRemovedOrMarked(changes, change) }) {
				continue
			}
			if parents.loadParents(group.value); (parents.isFirstRow || len(parents.identities) > 0) && !key.RefersToUniqueKey() && !after.IsScoped {
				continue
			}
			for range children.FindRows(group.value) {
				parents.checkChild(key, children.Cursor.GetKey(), children.Cursor.GetValue(), report)
			}
		}
		return nil
	}
}

func hasRemovedOrMarked(changes *kv.Run) bool {
	return slices.ContainsFunc(changes.Entries, func(change kv.Entry) bool { return isRemovedOrMarked(changes, change) })
}

func isRemovedOrMarked(changes *kv.Run, change kv.Entry) bool {
	return change.IsDeletion() || merge.HasMarksEncoding(changes.GetValue(change))
}

// checkChangedChildren closes the conflicts of rows whose reference or marks changed. checkAddedChildren reopens those that remain.
func checkChangedChildren(key *schema.ForeignKey, changes *kv.Run) constraintTask {
	return func(after State, report func(*schema.Table) *conflictChanges) (err error) {
		conflict := GetForeignKeyConflict(key)
		stored := newConflictReader(after, key.Child, conflict)
		defer kv.CloseCursor(stored.cursor, &err)
		if stored.isEmpty {
			return nil
		}
		// nextConflict is the value and row key of the first conflict at or after the last seek.
		var nextConflict []byte
		for group := range groupByValue(changes, key.ColumnCount) {
			if bytes.Compare(nextConflict, group.value) < 0 {
				if !stored.cursor.Seek(EncodeConflictKey(conflict, group.value, nil)) || !bytes.HasPrefix(stored.cursor.GetKey(), EncodeConflictKey(conflict, nil, nil)) {
					break
				}
				nextConflict = stored.cursor.GetKey()[conflictHeadLength:]
			}
			if !bytes.HasPrefix(nextConflict, group.value) {
				continue
			}
			for _, change := range changes.Entries[group.start:group.end] {
				rowKey := GetRowKey(key.Child, key.ChildIndex, changes.GetKey(change))
				report(key.Child).obsolete.Add(EncodeConflictKey(conflict, group.value, rowKey), nil)
			}
		}
		return nil
	}
}

// parentLookups collects the new references to one parent index from all of its foreign keys, so that
// the parent is read in one ordered pass however many tables refer to it.
type parentLookups struct {
	keys    []*schema.ForeignKey
	changes []*kv.Run // parallel to keys
	groups  []extsort.Keyed[childGroup]
}

// childGroup is the changes of one foreign key that share a value.
type childGroup struct {
	keyIndex, start, end int32
	valueLength          int32
}

func addParentLookups(parents []*parentLookups, key *schema.ForeignKey, changes *kv.Run) []*parentLookups {
	index := slices.IndexFunc(parents, func(lookups *parentLookups) bool {
		return lookups.keys[0].ParentIndex == key.ParentIndex && lookups.keys[0].ColumnCount == key.ColumnCount
	})
	if index < 0 {
		index, parents = len(parents), append(parents, new(parentLookups))
	}
	parents[index].keys = append(parents[index].keys, key)
	parents[index].changes = append(parents[index].changes, changes)
	return parents
}

func (p *parentLookups) getValue(group childGroup) []byte {
	changes := p.changes[group.keyIndex]
	return changes.GetKey(changes.Entries[group.start])[:group.valueLength]
}

// sortGroups lists the groups with an added entry. With trustsVerdicts, that must be of a row with a verdict.
func (p *parentLookups) sortGroups(trustsVerdicts bool) {
	changeCount := 0
	for _, changes := range p.changes {
		changeCount += len(changes.Entries)
	}
	if !trustsVerdicts {
		p.groups = make([]extsort.Keyed[childGroup], 0, changeCount/2)
	}
	for keyIndex, key := range p.keys {
		for group := range groupByValue(p.changes[keyIndex], key.ColumnCount) {
			if group.hasAddition && (!trustsVerdicts || hasChildWithVerdict(key, p.changes[keyIndex], group)) {
				p.groups = append(p.groups, extsort.Keyed[childGroup]{
					Prefix: extsort.GetSortPrefix(group.value), Item: childGroup{int32(keyIndex), int32(group.start), int32(group.end), int32(len(group.value))},
				})
			}
		}
	}
	extsort.SortByKey(p.groups, p.getValue)
}

// checkAddedChildren opens the conflicts of new references to missing parents.
func (p *parentLookups) checkAddedChildren(groups []extsort.Keyed[childGroup], chargedCount int) constraintTask {
	return func(after State, report func(*schema.Table) *conflictChanges) (err error) {
		parents := parentSet{source: after}
		defer parents.close(&err)
		if first := p.keys[0]; first.Parent != nil {
			if parents.reader = NewIndexReader(after, first.Parent, first.ParentIndex, first.ColumnCount); parents.reader.isWholeKey {
				parents.reader.Cursor = after.NewPartialLookupCursor(kv.GetRowSpace(first.Parent.ID), chargedCount, len(p.groups), after.Counts[first.Parent.ID].Rows)
			}
		}
		getValue := func(sorted *extsort.Keyed[childGroup]) []byte { return p.getValue(sorted.Item) }
		for index, sorted := range groups {
			kv.PrefetchAhead(groups, index, getValue)
			group := sorted.Item
			if referenced := p.getValue(group); !bytes.Equal(referenced, parents.reference) {
				parents.loadParents(referenced)
			}
			key, changes := p.keys[group.keyIndex], p.changes[group.keyIndex]
			for _, change := range changes.Entries[group.start:group.end] {
				if !change.IsDeletion() {
					parents.checkChild(key, changes.GetKey(change), changes.GetValue(change), report)
				}
			}
		}
		return nil
	}
}

// valueGroup is the consecutive index changes whose leading components are value.
type valueGroup struct {
	value       []byte
	start, end  int
	hasAddition bool
}

// groupByValue groups sorted index changes by their first columnCount components. It skips values that
// hold a NULL, to which no constraint applies.
func groupByValue(changes *kv.Run, columnCount int) iter.Seq[valueGroup] {
	return func(yield func(valueGroup) bool) {
		for start := 0; start < len(changes.Entries); {
			key := changes.GetKey(changes.Entries[start])
			length, hasNull := MeasureComponents(key, columnCount)
			group := valueGroup{value: key[:length], start: start, end: start}
			for ; group.end < len(changes.Entries) && bytes.HasPrefix(changes.GetKey(changes.Entries[group.end]), group.value); group.end++ {
				group.hasAddition = group.hasAddition || !changes.Entries[group.end].IsDeletion()
			}
			if !hasNull && !yield(group) {
				return
			}
			start = group.end
		}
	}
}
