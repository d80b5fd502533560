package derive

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// rebuildTaskRowCount is the most rows that one task of a table scan derives.
const rebuildTaskRowCount = 16384

// ChangeCatalog returns the effect of moving base to catalog: the entries of new indexes, and the conflicts that the
// new definitions open and close. It scans only the tables that need it. Entries that exceed the memory of
// size go to spilled, which must be empty, and is then the result's After.Spilled.
func ChangeCatalog(pool concurrent.Pool, size StepSize, spilled *kv.Spill, base State, catalog *schema.Catalog) (Delta, error) {
	before := base.Catalog
	base.Catalog = catalog
	var tables []*schema.Table
	for _, table := range ListTables(catalog) {
		if previous := before.Tables[table.ID]; previous != nil && schema.NeedsRebuild(previous, table) {
			tables = append(tables, table)
		}
	}
	fold := NewSteppedFold(pool, size, &Delta{After: base}, spilled)
	return fold.deriveTables(tables, GetIndexSpaces(before), maps.Clone(base.Counts))
}

// RebuildTable is ChangeCatalog for a table whose indexes, conflicts and counts have been deleted. It works in any
// order of tables: the entries of a parent's index close the conflicts of earlier children.
func RebuildTable(pool concurrent.Pool, size StepSize, spilled *kv.Spill, base State, table *schema.Table) (Delta, error) {
	fold := NewSteppedFold(pool, size, &Delta{After: base}, spilled)
	fold.lacksCounts = true
	return fold.deriveTables([]*schema.Table{table}, nil, fold.counts)
}

// deriveTables recomputes the indexes and conflicts of tables from their rows, as the whole of f. The result writes
// the indexes that are not in existing, replaces all stored conflicts, and takes over counts.
func (f *SteppedFold) deriveTables(tables []*schema.Table, existing map[kv.Space]bool, counts map[commit.TableID]TableCounts) (Delta, error) {
	base := f.result.After
	f.isUnused = func(table *schema.Table, index *schema.Index) bool {
		return existing[kv.GetIndexSpace(table, index)] && !isConstrained(table, index)
	}
	for _, table := range tables {
		tasks, err := planScan(base, table, f.size)
		for index := 0; err == nil && index < len(tasks); index++ {
			err = f.StartStep(NewFoldStep(tasks[index : index+1]))
		}
		if err != nil {
			return Delta{}, cmp.Or(f.Wait(), err)
		}
	}
	checkConstraints := f.checkPendingChanges
	if f.hasSpilledIndexes {
		checkConstraints = f.checkSpilledChanges
	}
	folded, err := checkConstraints()
	if err := cmp.Or(f.Wait(), err); err != nil {
		return Delta{}, err
	}
	maps.DeleteFunc(folded.writes, func(index kv.Space, _ kv.SortedRuns) bool { return existing[index] })
	if maps.DeleteFunc(f.spilled.Tables, func(index kv.Space, _ []kv.StagedRange) bool { return existing[index] }); len(f.spilled.Tables) > 0 {
		base.Spilled = f.spilled
	}
	for _, table := range tables {
		if err := folded.replaceStoredConflicts(base, table); err != nil {
			return Delta{}, err
		}
	}
	return folded.Finish(base, counts)
}

// replaceStoredConflicts closes each stored conflict of table that f does not require.
func (f *FoldedRows) replaceStoredConflicts(base State, table *schema.Table) error {
	stored := new(conflictChanges)
	err := base.ScanPrefix(kv.GetConflictSpace(table.ID), nil, func(key, _ []byte) error {
		stored.obsolete.Add(key, nil)
		return nil
	})
	f.addConflicts(table.ID, stored)
	return err
}

// CheckTable recomputes the indexes, conflicts and counts of table from its rows, in bounded memory and without
// files. It passes each index key to visitKey in no particular order, with the ordinal of its index in table.Indexes.
// The Conflicts of counts is 0.
func CheckTable(
	pool concurrent.Pool, size StepSize, base State, table *schema.Table, visitKey func(ordinal int, key []byte),
) (counts TableCounts, hasEqualConflicts bool, _ error) {
	tasks, err := planScan(base, table, size)
	if err != nil {
		return counts, false, err
	}
	all := &FoldedRows{pool: pool, writes: kv.Layer{}, conflicts: map[commit.TableID][]*conflictChanges{}}
	for group := range slices.Chunk(tasks, pool.Size) {
		folded, err := foldRows(pool, base, group)
		if err == nil {
			err = folded.checkConstraints(pool, base)
		}
		if err != nil {
			return counts, false, err
		}
		counts.Add(folded.Tables[0].Counts)
		for ordinal, entries := range folded.Tables[0].IndexChanges[:len(table.Indexes)] {
			for _, entry := range entries.Entries {
				visitKey(ordinal, entries.GetKey(entry))
			}
		}
		for tableID, changes := range folded.conflicts {
			all.conflicts[tableID] = append(all.conflicts[tableID], changes...)
		}
	}
	if err := all.replaceStoredConflicts(base, table); err != nil {
		return counts, false, err
	}
	differences, err := all.Finish(base, maps.Clone(base.Counts))
	differenceCount, _ := differences.Writes.Measure()
	return counts, differenceCount == 0, err
}

// planScan returns tasks that together derive every stored row of table. Each has about one step of index entries.
func planScan(base State, table *schema.Table, size StepSize) ([]FoldTask, error) {
	type rowRange struct {
		firstKey            []byte
		rowCount, byteCount int
	}
	var tasks []FoldTask
	var last *rowRange
	err := base.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, stored []byte) error {
		if last == nil || last.rowCount == rebuildTaskRowCount || last.byteCount >= size.getFoldStepBytes() {
			planned := &rowRange{firstKey: bytes.Clone(key)}
			last, tasks = planned, append(tasks, FoldTask{Table: table, Run: func(updater *RowUpdater) (err error) {
				rows := base.NewCursor(kv.GetRowSpace(table.ID))
				defer kv.CloseCursor(rows, &err)
				for count, valid := 0, rows.Seek(planned.firstKey); valid && count < planned.rowCount; count, valid = count+1, rows.Next() {
					if err := updater.deriveRow(rows.GetKey(), rows.GetValue()); err != nil {
						return err
					}
				}
				return nil
			}})
		}
		last.rowCount++
		last.byteCount += (len(key) + len(stored)) * len(table.Indexes)
		return nil
	})
	return tasks, err
}

func GetIndexSpaces(catalog *schema.Catalog) map[kv.Space]bool {
	spaces := map[kv.Space]bool{}
	for _, table := range catalog.Tables {
		for _, index := range table.Indexes {
			spaces[kv.GetIndexSpace(table, index)] = true
		}
	}
	return spaces
}
