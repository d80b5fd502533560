package derive

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// A conflict's key is its kind and subject, the constraint's value (foreign_key and unique only), and the
// row's key. The conflicts of one value are thus adjacent, and are found without reading any row.
const conflictHeadLength = 9

func EncodeConflictKey(conflict merge.Conflict, constraintValue, rowKey []byte) []byte {
	key := append(make([]byte, 0, conflictHeadLength+len(constraintValue)+len(rowKey)), byte(conflict.Kind))
	return append(append(binary.BigEndian.AppendUint64(key, conflict.Subject), constraintValue...), rowKey...)
}

// conflictChanges lists conflict keys of one table. A required conflict is open after the change. An
// obsolete one is closed unless it is also required. Either can already be in that state.
type conflictChanges struct {
	required, obsolete kv.Run
}

func (c *conflictChanges) require(conflict merge.Conflict, constraintValue, rowKey []byte, suffix ...byte) {
	c.required.Add(EncodeConflictKey(conflict, constraintValue, rowKey), append(binary.AppendUvarint(nil, uint64(len(constraintValue))), suffix...))
}

// conflictReader reads the stored conflicts of one constraint.
type conflictReader struct {
	cursor   kv.Cursor
	table    *schema.Table
	conflict merge.Conflict
	isEmpty  bool
}

func newConflictReader(source State, table *schema.Table, conflict merge.Conflict) *conflictReader {
	reader := &conflictReader{source.NewCursor(kv.GetConflictSpace(table.ID)), table, conflict, true}
	if source.Counts[table.ID].Conflicts > 0 {
		head := EncodeConflictKey(conflict, nil, nil)
		reader.isEmpty = !reader.cursor.Seek(head) || !bytes.HasPrefix(reader.cursor.GetKey(), head)
	}
	return reader
}

// reportObsolete reports every stored conflict over constraintValue.
func (r *conflictReader) reportObsolete(report func(*schema.Table) *conflictChanges, constraintValue []byte) {
	if r.isEmpty {
		return
	}
	prefix := EncodeConflictKey(r.conflict, constraintValue, nil)
	for valid := r.cursor.Seek(prefix); valid && bytes.HasPrefix(r.cursor.GetKey(), prefix); valid = r.cursor.Next() {
		report(r.table).obsolete.Add(r.cursor.GetKey(), nil)
	}
}

// OpenedConflicts summarizes, by kind, the conflicts that a change opens.
type OpenedConflicts [merge.ConflictKindCount]struct {
	Count int
	// ExemptCount is the part of Count that breaks no constraint: hidden duplicates, and children of uncertain parents. First is none of those.
	ExemptCount int
	// First is of a dropped table or column only if all are.
	First Conflict
}

// IsOfDroppedObject reports whether c holds data of a dropped table or column.
func (c Conflict) IsOfDroppedObject() bool {
	return c.Kind == merge.ConflictSchema && c.Table.GetPosition(commit.ColumnID(c.Subject)) < 0
}

func (o *OpenedConflicts) add(conflict Conflict, count int) {
	if conflict.IsHiddenDuplicate() || conflict.HasUncertainParent {
		o.addExempt(conflict.Kind, count)
		return
	}
	if o[conflict.Kind].First.Table == nil || o[conflict.Kind].First.IsOfDroppedObject() && !conflict.IsOfDroppedObject() {
		o[conflict.Kind].First = conflict
	}
	o[conflict.Kind].Count += count
}

func (o *OpenedConflicts) addAll(other OpenedConflicts) {
	for kind, opened := range other {
		if o.addExempt(merge.ConflictKind(kind), opened.ExemptCount); opened.Count > opened.ExemptCount {
			o.add(opened.First, opened.Count-opened.ExemptCount)
		}
	}
}

func (o *OpenedConflicts) addExempt(kind merge.ConflictKind, count int) {
	o[kind].Count += count
	o[kind].ExemptCount += count
}

func (o *OpenedConflicts) GetTotal() (total int) {
	for _, opened := range o {
		total += opened.Count
	}
	return total
}

// conflictWrites is the change to the stored conflicts of one table.
type conflictWrites struct {
	byKey, byID kv.Run
	opened      OpenedConflicts
	addedCount  int64
}

// compareConflicts sets w to the differences between changes and the conflicts stored in base.
func (w *conflictWrites) compareConflicts(base State, tableID commit.TableID, changes []*conflictChanges) error {
	var obsolete, required []*kv.Run
	for _, part := range changes {
		obsolete, required = append(obsolete, &part.obsolete), append(required, &part.required)
	}
	stored := base.NewCursor(kv.GetConflictSpace(tableID))
	var idKey []byte
	writeID := func(key, encoded, written []byte) Conflict {
		conflict := DecodeConflict(base.Catalog.Tables[tableID], key, encoded)
		idKey = append(binary.BigEndian.AppendUint64(append(idKey[:0], conflict.ID[:]...), uint64(tableID)), key...)
		if conflict.Table.IsLocal {
			return conflict
		}
		if w.byID.Add(idKey, written); base.Observer != nil {
			base.Observer.ObserveConflict(conflict)
		}
		return conflict
	}
	// A hidden duplicate that follows its key to another value is no new conflict.
	var addedDuplicates []Conflict
	removedDuplicates := map[ConflictID]bool{}
	for key, value := range (kv.SortedRuns{kv.CombineRuns(append(obsolete, required...)...)}).Iterate() {
		storedValue := stored.Lookup(key)
		if bytes.Equal(storedValue, value) {
			continue
		}
		if w.byKey.Add(key, value); storedValue != nil {
			if conflict := writeID(key, storedValue, nil); conflict.IsHiddenDuplicate() {
				removedDuplicates[conflict.ID] = true
			}
			w.addedCount--
		}
		if value != nil {
			if conflict := writeID(key, value, value); conflict.IsHiddenDuplicate() {
				addedDuplicates = append(addedDuplicates, conflict)
			} else if storedValue == nil {
				w.opened.add(conflict, 1)
			}
			w.addedCount++
		}
	}
	for _, conflict := range addedDuplicates {
		if !removedDuplicates[conflict.ID] {
			w.opened.add(conflict, 1)
		}
	}
	return stored.Close()
}

// writeConflicts adds the differences between the conflict changes and the conflicts stored in base to the writes and to counts.
func (f *FoldedRows) writeConflicts(base State, counts map[commit.TableID]TableCounts) (opened OpenedConflicts, err error) {
	if len(f.conflicts) == 0 {
		return opened, nil
	}
	tableIDs, tables := slices.Sorted(maps.Keys(f.conflicts)), make([]conflictWrites, len(f.conflicts))
	err = f.pool.Run(len(tables), func(index int) error {
		return tables[index].compareConflicts(base, tableIDs[index], f.conflicts[tableIDs[index]])
	})
	if err != nil {
		return opened, err
	}
	var byID []*kv.Run
	for index, tableID := range tableIDs {
		written, tableCounts := &tables[index], counts[tableID]
		f.writes.AddRun(kv.GetConflictSpace(tableID), &written.byKey)
		opened.addAll(written.opened)
		tableCounts.Conflicts += written.addedCount
		counts[tableID], byID = tableCounts, append(byID, &written.byID)
	}
	f.writes.AddRun(kv.ConflictIDSpace, kv.CombineRuns(byID...))
	return opened, nil
}
