package derive

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// FoldTask changes rows of one table, in ascending key order. The tasks of a table are listed in key
// order and do not overlap.
type FoldTask struct {
	Table *schema.Table
	Run   func(*RowUpdater) error
	// tableOperationCount, unless 0, is the number of operations in all tasks of the table.
	tableOperationCount int
}

// foldOutput is what one task wrote.
type foldOutput struct {
	table *schema.Table
	runs  [storedRunCount]*kv.Run // nil if empty
	// indexChanges has the entries added to and removed from each of the table's indexes, and last the
	// keys that appeared in or disappeared from the table.
	indexChanges []*kv.Run
	conflicts    *conflictChanges
	counts       TableCounts
	// mayAffectSuppression is true if ComputeSuppression must follow.
	mayAffectSuppression bool
	// mayFormStaleCopy is true if it must search for new stale copies; see SuppressionScope.
	mayFormStaleCopy bool
}

// measure returns the memory of the output's index changes.
func (o *foldOutput) measure() int {
	byteCount := 0
	for _, changes := range o.indexChanges {
		byteCount += changes.Measure()
	}
	return byteCount
}

// RowUpdater turns changes of rows into writes, index changes and row-local conflict changes.
type RowUpdater struct {
	base         State
	Table        *schema.Table
	rows         kv.Cursor
	hasConflicts bool
	tracksKeys   bool
	output       foldOutput
	// onRowGrowth, if set, bounds the memory of runs: it empties them, or fails. reportedBytes is their
	// size after the last call.
	onRowGrowth   func() error
	reportedBytes int

	row           merge.Row
	operation     commit.Operation
	located       []stampedOperation
	unfolded      []stampedOperation // from the current row on; empty unless the task only applies operations
	before, after merge.Projection
	// marksBefore is parallel to foldOutput.indexChanges, or empty if the row had no marks.
	marksBefore                     []merge.ReferenceMarks
	conflictsBefore, conflictsAfter []merge.Conflict
	runs                            [storedRunCount]kv.Run
	archiveSuffix                   uint64 // of the last part that the current edit archived, or 0
	largeKeys                       [][]byte
	history                         []byte
	indexRuns                       []kv.Run
	encoded, keyBefore, keyAfter    []byte
}

var rowUpdaterPool = sync.Pool{New: func() any { return new(RowUpdater) }}

// runFoldTask runs task against base. The changed rows go to rows, or to the output if that is nil.
func runFoldTask(base State, task FoldTask, rows *stepTables) (output foldOutput, err error) {
	updater := rowUpdaterPool.Get().(*RowUpdater)
	table := task.Table
	updater.Table, updater.rows = table, base.NewLookupCursor(kv.GetRowSpace(table.ID), task.tableOperationCount, base.Counts[table.ID].Rows)
	defer kv.CloseCursor(updater.rows, &err)
	updater.output = foldOutput{table: table, conflicts: new(conflictChanges)}
	updater.base, updater.hasConflicts = base, base.Counts[table.ID].Conflicts > 0
	updater.tracksKeys = isIndexInForeignKey(table, table.Primary)
	for len(updater.indexRuns) <= len(table.Indexes) {
		updater.indexRuns = append(updater.indexRuns, kv.Run{})
	}
	if rows != nil {
		updater.onRowGrowth = func() error { return rows.takeRuns(updater) }
	}
	if err := task.Run(updater); err != nil {
		return output, fmt.Errorf("table %s: %w", table.Name, err)
	}
	if rows != nil {
		if err := rows.takeRuns(updater); err != nil {
			return output, err
		}
	}
	updater.onRowGrowth, updater.reportedBytes = nil, 0
	output, updater.output = updater.output, foldOutput{}
	for index := range updater.runs {
		if written := &updater.runs[index]; len(written.Entries) > 0 {
			output.runs[index] = written.Take()
		}
	}
	for index := range len(table.Indexes) + 1 {
		output.indexChanges = append(output.indexChanges, updater.indexRuns[index].Take())
	}
	updater.rows, updater.base = nil, State{}
	rowUpdaterPool.Put(updater)
	return output, nil
}

func isIndexInForeignKey(table *schema.Table, index *schema.Index) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return key.ChildIndex == index }) ||
		slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool { return key.ParentIndex == index })
}

// EditRow lets edit change the row at key, and records the consequences.
func (f *RowUpdater) EditRow(key []byte, edit func(*merge.Row) error) error {
	stored := f.rows.Lookup(key)
	f.archiveSuffix = 0
	if err := f.decodeRow(key, stored); err != nil {
		return err
	}
	before, err := f.before.GetValues(f.Table, key, &f.row)
	if err != nil {
		return kv.MarkCorrupt(err)
	}
	f.conflictsBefore = f.conflictsBefore[:0]
	if f.hasConflicts {
		f.conflictsBefore = f.row.AppendConflicts(f.conflictsBefore, f.Table, before)
	}
	f.marksBefore = f.appendMarks(f.marksBefore[:0], key)
	mayAffectSuppression, presenceBefore := f.row.MayAffectSuppression(f.Table), (&merge.Row{Versions: f.row.GetPresence()}).GetFingerprint()
	f.output.counts.addSuppression(&f.row, -1)
	if err := edit(&f.row); err != nil {
		return err
	}
	f.output.counts.addSuppression(&f.row, 1)
	if mayFormStaleCopy := f.row.MayFormStaleCopy(f.Table); (mayAffectSuppression || mayFormStaleCopy || f.row.MayAffectSuppression(f.Table)) &&
		(&merge.Row{Versions: f.row.GetPresence()}).GetFingerprint() != presenceBefore {
		f.output.mayAffectSuppression, f.output.mayFormStaleCopy = true, f.output.mayFormStaleCopy || mayFormStaleCopy
	}
	if err := f.archiveLongHistory(key); err != nil {
		return err
	}
	if f.encodeRow(key); len(f.row.Versions) == 0 {
		f.encoded = nil // deletes the key
	}
	f.runs[rowRun].Add(key, f.encoded)
	if err := f.reportGrowth(); err != nil {
		return err
	}
	f.output.counts.addRow(stored, -1)
	f.output.counts.addRow(f.encoded, 1)
	return f.deriveChanges(key, before)
}

// deriveRow records the index entries and conflicts of a stored row as if it were new.
func (f *RowUpdater) deriveRow(key, stored []byte) error {
	if err := f.decodeRow(key, stored); err != nil {
		return err
	}
	f.conflictsBefore, f.marksBefore = f.conflictsBefore[:0], f.marksBefore[:0]
	f.output.counts.addRow(stored, 1)
	f.output.counts.addSuppression(&f.row, 1)
	return f.deriveChanges(key, nil)
}

func (f *RowUpdater) deriveChanges(key []byte, before []value.Value) error {
	after, err := f.after.GetValues(f.Table, key, &f.row)
	if err != nil {
		return err
	}
	marks := markChanges{f.marksBefore, f.appendMarks(nil, key)}
	for ordinal, index := range f.Table.Indexes {
		entry, isChanged := marks.encodeEntry(ordinal, kv.EmptyValue)
		if !f.updateIndex(&f.indexRuns[ordinal], index, key, entry, before, after) && isChanged && after != nil {
			f.indexRuns[ordinal].Add(append(f.Table.AppendKey(nil, index, after), key...), entry)
		}
	}
	entry, isChanged := marks.encodeEntry(len(f.Table.Indexes), merge.ShownEncoding)
	if keys := &f.indexRuns[len(f.Table.Indexes)]; f.tracksKeys && (before == nil || isChanged) && after != nil {
		keys.Add(key, entry)
	} else if f.tracksKeys && before != nil && after == nil {
		keys.Add(key, nil)
	}
	f.conflictsAfter = f.row.AppendConflicts(f.conflictsAfter[:0], f.Table, after)
	for _, conflict := range f.conflictsBefore {
		if !slices.Contains(f.conflictsAfter, conflict) {
			f.output.conflicts.obsolete.Add(EncodeConflictKey(conflict, nil, key), nil)
		}
	}
	for _, conflict := range f.conflictsAfter {
		if !slices.Contains(f.conflictsBefore, conflict) {
			f.output.conflicts.require(conflict, nil, key)
		}
	}
	return nil
}

// appendMarks appends the row's marks for each index and for the primary key, or nothing if it has none.
func (f *RowUpdater) appendMarks(marks []merge.ReferenceMarks, key []byte) []merge.ReferenceMarks {
	if f.row.HasReferenceMarks() {
		for _, index := range append(slices.Clip(f.Table.Indexes), f.Table.Primary) {
			marks = append(marks, f.row.GetReferenceMarks(f.Table, index, key))
		}
	}
	return marks
}

// markChanges holds the results of appendMarks around an edit.
type markChanges struct{ before, after []merge.ReferenceMarks }

// encodeEntry returns the value of an index entry, from which a foreign key check reads the row's marks.
func (c markChanges) encodeEntry(ordinal int, unmarked []byte) (entry []byte, isChanged bool) {
	var before, after merge.ReferenceMarks
	if len(c.before) > 0 {
		before = c.before[ordinal]
	}
	if len(c.after) > 0 {
		after = c.after[ordinal]
	}
	return after.Encode(unmarked), !slices.Equal(before, after)
}

// updateIndex returns false if the key of the row's entry is unchanged.
func (f *RowUpdater) updateIndex(changes *kv.Run, index *schema.Index, key, entry []byte, before, after []value.Value) bool {
	if before != nil && after != nil && !slices.ContainsFunc(index.Positions, func(position int) bool {
		return !bytes.Equal(before[position], after[position])
	}) {
		return false
	}
	f.keyBefore, f.keyAfter = f.keyBefore[:0], f.keyAfter[:0]
	if before != nil {
		f.keyBefore = append(f.Table.AppendKey(f.keyBefore, index, before), key...)
	}
	if after != nil {
		f.keyAfter = append(f.Table.AppendKey(f.keyAfter, index, after), key...)
	}
	if bytes.Equal(f.keyBefore, f.keyAfter) {
		return false
	}
	if before != nil {
		changes.Add(f.keyBefore, nil)
	}
	if after != nil {
		changes.Add(f.keyAfter, entry)
	}
	return true
}
