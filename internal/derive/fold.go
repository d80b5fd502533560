package derive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/commit"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// maxInlineHistoryBytes bounds the history inside a shown row, so that a row edited thousands of times
// costs no more to read and rewrite than any other.
const maxInlineHistoryBytes = 512

// rowReportBytes is the growth of a task's rows after which it calls RowUpdater.onRowGrowth.
const rowReportBytes = 256 << 10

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
	table         *schema.Table
	rows, archive *kv.Run
	// indexChanges has the entries added to and removed from each of the table's indexes, and last the
	// keys that appeared in or disappeared from the table.
	indexChanges []*kv.Run
	conflicts    *conflictChanges
	counts       TableCounts
}

// measure returns the memory of the output's archive and index changes.
func (o *foldOutput) measure() int {
	byteCount := o.archive.Measure()
	for _, changes := range o.indexChanges {
		byteCount += changes.Measure()
	}
	return byteCount
}

// RowUpdater turns changes of rows into writes, index changes and row-local conflict changes.
type RowUpdater struct {
	Table        *schema.Table
	rows         kv.Cursor
	hasConflicts bool
	tracksKeys   bool
	output       foldOutput
	// onRowGrowth, if set, bounds the memory of rowRun: it empties the run, or fails. reportedBytes is the
	// run's size after the last call.
	onRowGrowth   func() error
	reportedBytes int

	row                             merge.Row
	operation                       commit.Operation
	located                         []stampedOperation
	gathered                        []byte
	before, after                   merge.Projection
	conflictsBefore, conflictsAfter []merge.Conflict
	rowRun, ArchiveRun              kv.Run
	indexRuns                       []kv.Run
	encoded, keyBefore, keyAfter    []byte
}

var rowUpdaterPool = sync.Pool{New: func() any { return new(RowUpdater) }}

// runFoldTask runs task against base. The changed rows go to rows, or to the output if that is nil.
func runFoldTask(base State, task FoldTask, rows *kv.TableWriter) (output foldOutput, err error) {
	updater := rowUpdaterPool.Get().(*RowUpdater)
	table := task.Table
	updater.Table, updater.rows = table, base.NewLookupCursor(kv.GetRowSpace(table.ID), task.tableOperationCount, base.Counts[table.ID].Rows)
	defer kv.CloseCursor(updater.rows, &err)
	updater.output = foldOutput{table: table, conflicts: new(conflictChanges)}
	updater.hasConflicts = base.Counts[table.ID].Conflicts > 0
	updater.tracksKeys = isIndexInForeignKey(table, table.Primary)
	for len(updater.indexRuns) <= len(table.Indexes) {
		updater.indexRuns = append(updater.indexRuns, kv.Run{})
	}
	if rows != nil {
		updater.onRowGrowth = func() error { return updater.moveRowsTo(rows) }
	}
	if err := task.Run(updater); err != nil {
		return output, fmt.Errorf("table %s: %w", table.Name, err)
	}
	if rows != nil {
		if err := updater.moveRowsTo(rows); err != nil {
			return output, err
		}
	}
	updater.onRowGrowth, updater.reportedBytes = nil, 0
	output, updater.output = updater.output, foldOutput{}
	output.rows, output.archive = updater.rowRun.Take(), updater.ArchiveRun.Take()
	for index := range len(table.Indexes) + 1 {
		output.indexChanges = append(output.indexChanges, updater.indexRuns[index].Take())
	}
	updater.rows = nil
	rowUpdaterPool.Put(updater)
	return output, nil
}

func (f *RowUpdater) moveRowsTo(rows *kv.TableWriter) error {
	defer f.rowRun.Reset()
	return rows.AddPart(kv.TablePart{Target: kv.GetRowSpace(f.Table.ID), Source: &f.rowRun, Entries: f.rowRun.Entries})
}

func isIndexInForeignKey(table *schema.Table, index *schema.Index) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return key.ChildIndex == index }) ||
		slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool { return key.ParentIndex == index })
}

// EditRow lets edit change the row at key, and records the consequences.
func (f *RowUpdater) EditRow(key []byte, edit func(*merge.Row) error) error {
	stored := f.rows.Lookup(key)
	if err := f.row.Decode(stored); err != nil {
		return kv.MarkCorrupt(err)
	}
	before, err := f.before.GetValues(f.Table, key, &f.row)
	if err != nil {
		return kv.MarkCorrupt(err)
	}
	f.conflictsBefore = f.conflictsBefore[:0]
	if f.hasConflicts {
		f.conflictsBefore = f.row.AppendConflicts(f.conflictsBefore, f.Table, before)
	}
	if err := edit(&f.row); err != nil {
		return err
	}
	if f.row.History.GetSize() > maxInlineHistoryBytes && f.row.IsShown() {
		f.archiveHistory(key)
	}
	f.encoded = f.row.Append(f.encoded[:0])
	f.rowRun.Add(key, f.encoded)
	if f.onRowGrowth != nil && len(f.rowRun.Data) >= f.reportedBytes+rowReportBytes {
		if err := f.onRowGrowth(); err != nil {
			return err
		}
		f.reportedBytes = len(f.rowRun.Data)
	}
	f.output.counts.addRow(stored, -1)
	f.output.counts.addRow(f.encoded, 1)
	return f.deriveChanges(key, before)
}

// deriveRow records the index entries and conflicts of a stored row as if it were new.
func (f *RowUpdater) deriveRow(key, stored []byte) error {
	if err := f.row.Decode(stored); err != nil {
		return kv.MarkCorrupt(err)
	}
	f.conflictsBefore = f.conflictsBefore[:0]
	f.output.counts.addRow(stored, 1)
	return f.deriveChanges(key, nil)
}

// archiveHistory moves the row's history to a key named by its content, so that writing it twice is harmless.
func (f *RowUpdater) archiveHistory(key []byte) {
	f.encoded = f.row.History.Append(f.encoded[:0])
	f.keyAfter = binary.BigEndian.AppendUint64(append(f.keyAfter[:0], key...), xxhash.Sum64(f.encoded))
	f.ArchiveRun.Add(f.keyAfter, f.encoded)
	f.row.History.Reset()
	f.row.History.HasArchive = true
}

func (f *RowUpdater) deriveChanges(key []byte, before []value.Value) error {
	after, err := f.after.GetValues(f.Table, key, &f.row)
	if err != nil {
		return err
	}
	for ordinal, index := range f.Table.Indexes {
		f.updateIndex(&f.indexRuns[ordinal], index, key, before, after)
	}
	if keys := &f.indexRuns[len(f.Table.Indexes)]; f.tracksKeys && before == nil && after != nil {
		keys.Add(key, merge.ShownEncoding)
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

func (f *RowUpdater) updateIndex(changes *kv.Run, index *schema.Index, key []byte, before, after []value.Value) {
	if before != nil && after != nil && !slices.ContainsFunc(index.Positions, func(position int) bool {
		return !bytes.Equal(before[position], after[position])
	}) {
		return
	}
	f.keyBefore, f.keyAfter = f.keyBefore[:0], f.keyAfter[:0]
	if before != nil {
		f.keyBefore = append(f.Table.AppendKey(f.keyBefore, index, before), key...)
	}
	if after != nil {
		f.keyAfter = append(f.Table.AppendKey(f.keyAfter, index, after), key...)
	}
	if bytes.Equal(f.keyBefore, f.keyAfter) {
		return
	}
	if before != nil {
		changes.Add(f.keyBefore, nil)
	}
	if after != nil {
		changes.Add(f.keyAfter, kv.EmptyValue)
	}
}
