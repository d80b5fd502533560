package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// A conflict's key is its kind and subject, the constraint's value (foreign_key and unique only), and the
// row's key. The conflicts of one value are thus adjacent, and are found without reading any row.
const conflictHeadLength = 9

func encodeConflictKey(conflict merge.Conflict, constraintValue, rowKey []byte) []byte {
	key := append(make([]byte, 0, conflictHeadLength+len(constraintValue)+len(rowKey)), byte(conflict.Kind))
	return append(append(binary.BigEndian.AppendUint64(key, conflict.Subject), constraintValue...), rowKey...)
}

// conflictChanges lists conflict keys of one table. A required conflict is open after the change. An
// obsolete one is closed unless it is also required. Either can already be in that state.
type conflictChanges struct {
	required, obsolete run
}

func (c *conflictChanges) require(conflict merge.Conflict, constraintValue, rowKey []byte) {
	c.required.add(encodeConflictKey(conflict, constraintValue, rowKey), binary.AppendUvarint(nil, uint64(len(constraintValue))))
}

// conflictReader reads the stored conflicts of one constraint.
type conflictReader struct {
	cursor   cursor
	table    *schema.Table
	conflict merge.Conflict
	isEmpty  bool
}

func newConflictReader(source state, table *schema.Table, conflict merge.Conflict) *conflictReader {
	reader := &conflictReader{source.newCursor(getConflictSpace(table.ID)), table, conflict, true}
	if source.counts[table.ID].Conflicts > 0 {
		head := encodeConflictKey(conflict, nil, nil)
		reader.isEmpty = !reader.cursor.seek(head) || !bytes.HasPrefix(reader.cursor.getKey(), head)
	}
	return reader
}

// reportObsolete reports every stored conflict over constraintValue.
func (r *conflictReader) reportObsolete(report func(*schema.Table) *conflictChanges, constraintValue []byte) {
	if r.isEmpty {
		return
	}
	prefix := encodeConflictKey(r.conflict, constraintValue, nil)
	for valid := r.cursor.seek(prefix); valid && bytes.HasPrefix(r.cursor.getKey(), prefix); valid = r.cursor.next() {
		report(r.table).obsolete.add(r.cursor.getKey(), nil)
	}
}

// openedConflicts summarizes, by kind, the conflicts that a change opens.
type openedConflicts [merge.ConflictKindCount]struct {
	count int
	first Conflict
}

func (o *openedConflicts) add(conflict Conflict, count int) {
	if o[conflict.Kind].count == 0 {
		o[conflict.Kind].first = conflict
	}
	o[conflict.Kind].count += count
}

func (o *openedConflicts) addAll(other openedConflicts) {
	for _, opened := range other {
		if opened.count > 0 {
			o.add(opened.first, opened.count)
		}
	}
}

func (o *openedConflicts) getTotal() (total int) {
	for _, opened := range o {
		total += opened.count
	}
	return total
}

// writeConflicts compares changes with the conflicts stored in base, and adds the differences to writes
// and counts.
func writeConflicts(
	base state, changes map[commit.TableID][]*conflictChanges, writes layer, counts map[commit.TableID]TableCounts,
) (opened openedConflicts, err error) {
	var byID run
	for _, tableID := range slices.Sorted(maps.Keys(changes)) {
		var obsolete, required []*run
		for _, part := range changes[tableID] {
			obsolete, required = append(obsolete, &part.obsolete), append(required, &part.required)
		}
		differences, tableCounts := new(run), counts[tableID]
		stored := base.newCursor(getConflictSpace(tableID))
		for key, value := range (sortedRuns{combineRuns(append(obsolete, required...)...)}).iterate() {
			storedValue := stored.lookup(key)
			if (storedValue == nil) == (value == nil) {
				continue
			}
			var conflict Conflict
			if value != nil {
				conflict = decodeConflict(base.catalog.Tables[tableID], key, value)
				opened.add(conflict, 1)
				tableCounts.Conflicts++
			} else {
				conflict = decodeConflict(base.catalog.Tables[tableID], key, storedValue)
				tableCounts.Conflicts--
			}
			differences.add(key, value)
			byID.add(slices.Concat(conflict.ID[:], encodeNumbers(uint64(tableID)), key), value)
		}
		if err := stored.close(); err != nil {
			return opened, err
		}
		writes.addRun(getConflictSpace(tableID), differences)
		counts[tableID] = tableCounts
	}
	if len(byID.entries) > 0 {
		writes.addRun(conflictIDSpace, combineRuns(&byID))
	}
	return opened, nil
}
