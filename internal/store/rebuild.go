package store

import (
	"bytes"
	"maps"

	"meshdb/internal/schema"
)

// rebuildTaskRowCount is the number of rows that one task of a table scan derives.
const rebuildTaskRowCount = 16384

// changeCatalog returns the effect of moving base to catalog: the entries of new indexes, and the
// conflicts that the new definitions open and close. It scans only the tables that need it.
func changeCatalog(pool workerPool, base state, catalog *schema.Catalog) (delta, error) {
	before := base.catalog
	base.catalog = catalog
	var tables []*schema.Table
	for _, table := range ListTables(catalog) {
		if previous := before.Tables[table.ID]; previous != nil && schema.NeedsRebuild(previous, table) {
			tables = append(tables, table)
		}
	}
	existing := getIndexSpaces(before)
	folded, err := deriveTables(pool, base, tables, func(index space) bool { return !existing[index] })
	if err != nil {
		return delta{}, err
	}
	return folded.finish(base, maps.Clone(base.counts))
}

// deriveTables recomputes the indexes and conflicts of tables from their rows. The result's writes hold
// the indexes for which isNew is true, and its conflict changes replace all stored ones.
func deriveTables(pool workerPool, base state, tables []*schema.Table, isNew func(index space) bool) (*foldedRows, error) {
	var tasks []foldTask
	for _, table := range tables {
		tableTasks, err := planScan(base, table, (*rowUpdater).deriveRow)
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, tableTasks...)
	}
	folded, err := foldRows(pool, base, tasks)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(folded.writes, func(index space, _ sortedRuns) bool { return !isNew(index) })
	if err := folded.checkConstraints(pool, base.withLayer(folded.writes)); err != nil {
		return nil, err
	}
	for _, table := range tables {
		stored := new(conflictChanges)
		err := base.scanPrefix(getConflictSpace(table.ID), nil, func(key, _ []byte) error {
			stored.obsolete.add(key, nil)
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
func planScan(base state, table *schema.Table, visit func(updater *rowUpdater, key, stored []byte) error) ([]foldTask, error) {
	var tasks []foldTask
	rowCount := 0
	err := base.scanPrefix(getRowSpace(table.ID), nil, func(key, _ []byte) error {
		if rowCount++; rowCount%rebuildTaskRowCount != 1 {
			return nil
		}
		firstKey := bytes.Clone(key)
		tasks = append(tasks, foldTask{table, func(updater *rowUpdater) (err error) {
			rows := base.newCursor(getRowSpace(table.ID))
			defer closeCursor(rows, &err)
			for count, valid := 0, rows.seek(firstKey); valid && count < rebuildTaskRowCount; count, valid = count+1, rows.next() {
				if err := visit(updater, rows.getKey(), rows.getValue()); err != nil {
					return err
				}
			}
			return nil
		}})
		return nil
	})
	return tasks, err
}

func getIndexSpaces(catalog *schema.Catalog) map[space]bool {
	spaces := map[space]bool{}
	for _, table := range catalog.Tables {
		for _, index := range table.Indexes {
			spaces[getIndexSpace(table, index)] = true
		}
	}
	return spaces
}
