package derive

import (
	"bytes"
	"maps"

	"meshdb/internal/concurrent"
	"meshdb/internal/kv"
	"meshdb/internal/schema"
)

// rebuildTaskRowCount is the number of rows that one task of a table scan derives.
const rebuildTaskRowCount = 16384

// ChangeCatalog returns the effect of moving base to catalog: the entries of new indexes, and the
// conflicts that the new definitions open and close. It scans only the tables that need it.
func ChangeCatalog(pool concurrent.Pool, base State, catalog *schema.Catalog) (Delta, error) {
	before := base.Catalog
	base.Catalog = catalog
	var tables []*schema.Table
	for _, table := range ListTables(catalog) {
		if previous := before.Tables[table.ID]; previous != nil && schema.NeedsRebuild(previous, table) {
			tables = append(tables, table)
		}
	}
	existing := GetIndexSpaces(before)
	folded, err := DeriveTables(pool, base, tables, func(index kv.Space) bool { return !existing[index] })
	if err != nil {
		return Delta{}, err
	}
	return folded.Finish(base, maps.Clone(base.Counts))
}

// DeriveTables recomputes the indexes and conflicts of tables from their rows. The result's writes hold
// the indexes for which isNew is true, and its conflict changes replace all stored ones.
func DeriveTables(pool concurrent.Pool, base State, tables []*schema.Table, isNew func(index kv.Space) bool) (*FoldedRows, error) {
	var tasks []FoldTask
	for _, table := range tables {
		tableTasks, err := planScan(base, table, (*RowUpdater).deriveRow)
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, tableTasks...)
	}
	folded, err := foldRows(pool, base, tasks)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(folded.writes, func(index kv.Space, _ kv.SortedRuns) bool { return !isNew(index) })
	if err := folded.checkConstraints(pool, base.withLayer(folded.writes)); err != nil {
		return nil, err
	}
	for _, table := range tables {
		stored := new(conflictChanges)
		err := base.ScanPrefix(kv.GetConflictSpace(table.ID), nil, func(key, _ []byte) error {
			stored.obsolete.Add(key, nil)
			return nil
		})
		if err != nil {
			return nil, err
		}
		folded.addConflicts(table.ID, stored)
	}
	return folded, nil
}

// planScan returns tasks that together call visit for every stored row of table.
func planScan(base State, table *schema.Table, visit func(updater *RowUpdater, key, stored []byte) error) ([]FoldTask, error) {
	var tasks []FoldTask
	rowCount := 0
	err := base.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, _ []byte) error {
		if rowCount++; rowCount%rebuildTaskRowCount != 1 {
			return nil
		}
		firstKey := bytes.Clone(key)
		tasks = append(tasks, FoldTask{Table: table, Run: func(updater *RowUpdater) (err error) {
			rows := base.NewCursor(kv.GetRowSpace(table.ID))
			defer kv.CloseCursor(rows, &err)
			for count, valid := 0, rows.Seek(firstKey); valid && count < rebuildTaskRowCount; count, valid = count+1, rows.Next() {
				if err := visit(updater, rows.GetKey(), rows.GetValue()); err != nil {
					return err
				}
			}
			return nil
		}})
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
