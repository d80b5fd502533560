package derive

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// FoldTask changes rows of one table, in ascending key order. The tasks of a table are listed in key
// order and do not overlap.
type FoldTask struct {
	Table *schema.Table
	Run   func(*RowUpdater) error
	// tableOperationCount, unless 0, is the number of operations in all tasks of the table.
	tableOperationCount int
	// chargedCount is the argument of kv.State.NewPartialLookupCursor. It is zero in steps, whose ingestion drops the resident tables.
	chargedCount int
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
	claims       kv.Run // see addClaimChange
	// mayAffectSuppression is true if ComputeSuppression must follow.
	mayAffectSuppression bool
	// mayFormStaleCopy is true if it must search for new stale copies; see SuppressionScope.
	mayFormStaleCopy bool
}

// measure returns the memory of the output's index and claim changes.
func (o *foldOutput) measure() int {
	byteCount := o.claims.Measure()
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
	// tracksParentTags is true if a foreign_key conflict can depend on who wrote a reference; see merge.Row.HasUncertainParent.
	tracksParentTags  bool
	parentTagSubjects []uint32
	// suppressedRows, if not nil, replaces the suppressed generations of each edited record.
	suppressedRows map[string][]uint32
	output         foldOutput
	// onRowGrowth, if set, bounds the memory of runs: it empties them, or fails. reportedBytes is their
	// size after the last call.
	onRowGrowth   func() error
	reportedBytes int
	observer      TaskObserver // can be nil

	row                          merge.Record
	operation                    commit.Operation
	located                      []stampedOperation
	unfolded                     []stampedOperation // from the current row on; empty unless the task only applies operations
	before, after                recordState
	runs                         [storedRunCount]kv.Run
	archiveSuffix                uint64 // of the last part that the current edit archived, or 0
	largeKeys                    [][]byte
	history                      []byte
	indexRuns                    []kv.Run
	encoded, keyBefore, keyAfter []byte
}

var rowUpdaterPool = sync.Pool{New: func() any { return new(RowUpdater) }}

// runFoldTask runs task against base. The changed rows go to rows, or to the output if that is nil.
func runFoldTask(ctx context.Context, base State, task FoldTask, rows *stepTables) (output foldOutput, err error) {
	updater := rowUpdaterPool.Get().(*RowUpdater)
	for _, state := range []*recordState{&updater.before, &updater.after} {
		state.projection.Cancellation, state.otherProjection.Cancellation = ctx, ctx
	}
	table := task.Table
	updater.Table, updater.rows = table, base.NewPartialLookupCursor(kv.GetRowSpace(table.ID), task.chargedCount, task.tableOperationCount, base.Counts[table.ID].Rows)
	defer kv.CloseCursor(updater.rows, &err)
	updater.output = foldOutput{table: table, conflicts: new(conflictChanges)}
	updater.base, updater.hasConflicts = base, base.Counts[table.ID].Conflicts > 0
	updater.tracksKeys = isIndexInForeignKey(table, table.Primary)
	updater.parentTagSubjects = merge.ListParentTagSubjects(table)
	updater.tracksParentTags = slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
		return key.Parent != nil && (base.Counts[key.Parent.ID].Colliding > 0 || key.HasMoved())
	})
	for len(updater.indexRuns) <= len(table.Indexes) {
		updater.indexRuns = append(updater.indexRuns, kv.Run{})
	}
	if rows != nil {
		updater.onRowGrowth = func() error { return rows.takeRuns(updater) }
	}
	if base.Observer != nil && !table.IsLocal {
		updater.observer = base.Observer.StartTask(table)
	}
	if err := task.Run(updater); err != nil {
		return output, fmt.Errorf("table %s: %w", table.Name, err)
	}
	if updater.observer != nil {
		updater.observer.FinishTask()
		updater.observer = nil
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
	updater.rows, updater.base, updater.suppressedRows = nil, State{}, nil
	rowUpdaterPool.Put(updater)
	return output, nil
}

func isIndexInForeignKey(table *schema.Table, index *schema.Index) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return key.ChildIndex == index }) ||
		slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool { return key.ParentIndex == index })
}

// EditRow lets edit change the record at key, and records the consequences.
func (f *RowUpdater) EditRow(key []byte, edit func(*merge.Record) error) error {
	stored := f.rows.Lookup(key)
	f.archiveSuffix = 0
	if err := f.decodeRow(key, stored); err != nil {
		return err
	}
	if err := f.readRecordState(&f.before, f.hasConflicts, -1); err != nil {
		return kv.MarkCorrupt(err)
	}
	forwarding, suppressed := f.row.Forwarding, f.row.ListSuppressed()
	suppressedBefore := suppressed
	mayAffectSuppression, presenceBefore := f.row.MayAffectSuppression(f.Table), f.row.GetSuppressionFingerprint()
	if err := edit(&f.row); err != nil {
		return err
	}
	f.row.BirthKey, f.row.Forwarding = key, forwarding // edit can have replaced the record
	if f.suppressedRows != nil {
		suppressed = f.suppressedRows[string(key)]
	} else if f.base.IsScoped {
		suppressed = f.row.ListVerdictGenerations(merge.VerdictSuppressed)
	}
	if f.row.SetSuppressed(suppressed); !slices.Equal(suppressedBefore, f.row.ListSuppressed()) {
		f.base.SideEffects.addSuppression(f.Table.ID, key)
	}
	if mayFormStaleCopy := f.row.MayFormStaleCopy(f.Table); (mayAffectSuppression || mayFormStaleCopy || f.row.MayAffectSuppression(f.Table)) &&
		f.row.GetSuppressionFingerprint() != presenceBefore {
		f.output.mayAffectSuppression, f.output.mayFormStaleCopy = true, f.output.mayFormStaleCopy || mayFormStaleCopy
	}
	if err := f.archiveLongHistory(key); err != nil {
		return err
	}
	if f.encodeRow(key); len(f.row.Versions) == 0 {
		f.encoded = nil
	}
	encoded := forwarding.Wrap(f.encoded)
	f.runs[rowRun].Add(key, encoded)
	if err := f.reportGrowth(); err != nil {
		return err
	}
	f.output.counts.addEncoding(stored, -1)
	f.output.counts.addEncoding(encoded, 1)
	if err := f.readRecordState(&f.after, true, 1); err != nil {
		return err
	}
	f.deriveIndexChanges(key, &f.before.resident, &f.after.resident)
	f.deriveConflictChanges(key)
	if f.reportClaims(key); f.base.IsScoped {
		f.reportTombstoneChange(key, stored, encoded)
	}
	if f.observer != nil {
		f.observer.ObserveRecord(key, stored, encoded, f.row.IsPlain())
	}
	if f.reportsLazyValues() {
		return f.base.ReportLazyValue.VisitRecord(f.Table.ID, key, &f.row)
	}
	return nil
}

// deriveRow records the index entries and conflicts of a stored record as if it were new.
func (f *RowUpdater) deriveRow(key, stored []byte) error {
	if err := f.decodeRow(key, stored); err != nil {
		return err
	} else if err := f.readRecordState(&f.after, true, 1); err != nil {
		return err
	}
	f.before.conflicts = f.before.conflicts[:0]
	f.output.counts.addEncoding(stored, 1)
	if f.deriveConflictChanges(key); f.row.Forwarding != nil {
		return f.deriveForwardedKey(key)
	}
	f.deriveIndexChanges(key, &indexedRow{}, &f.after.resident)
	return nil
}
