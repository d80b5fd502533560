package schemachange

import (
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// drop is the drop of table or, unless that is nil, of its column. view precedes it.
type drop struct {
	ctx    context.Context
	view   *store.View
	table  *schema.Table
	column *schema.Column
	// isLive reports whether a table of view outlasts the statement.
	isLive func(*schema.Table) bool

	// missed holds the commits with a write that a copy lacks. contested holds the rows that need a conflict although the drop covers their writes.
	missed    map[causal.Dot]bool
	contested map[merge.RowID]bool
}

// inspectRows fills d.contested, and returns the commits that the drop must not cover.
func (d *drop) inspectRows() ([]causal.Dot, error) {
	copies, err := d.listCopies()
	for index := 0; index < len(copies) && err == nil; index++ {
		err = d.findMissedWrites(copies[index])
	}
	if err == nil {
		err = d.contestOpenRows(len(copies) > 0)
	}
	return slices.Collect(maps.Keys(d.missed)), err
}

// objectCopy is a copy of the dropped table or column, recorded or inferred.
type objectCopy struct {
	Copy
	// hasSeen reports whether the copy has read the writes of a commit.
	hasSeen func(causal.Dot) bool
	// node made the copy.
	node string
	// writer is the commit of the record, or zero.
	writer causal.Dot
}

func (d *drop) listCopies() (copies []objectCopy, _ error) {
	records, err := loadCopyRecords(d.view, d.table.ID)
	if err != nil {
		return nil, err
	}
	var current []copyRecord
	for _, record := range records {
		if isCurrent, err := d.isCurrent(&record); err != nil {
			return nil, err
		} else if isCurrent {
			current = append(current, record)
		}
	}
	for _, record := range current {
		if !slices.ContainsFunc(current, func(later copyRecord) bool { return later.repeats(d.view, &record) }) {
			snapshot := d.view.Store.GetGraph().Expand(record.Snapshot)
			hasSeen := func(dot causal.Dot) bool { return dot == record.writer || snapshot.Covers(dot) }
			copies = append(copies, objectCopy{record.Copy, hasSeen, d.view.GetNodeName(record.writer), record.writer})
		}
	}
	inferCopies := d.inferTableCopies
	if d.column != nil {
		inferCopies = d.inferColumnCopies
	}
	inferred, err := inferCopies(records)
	return append(copies, inferred...), err
}

// isCurrent reports whether record is of the dropped object, and its result outlasts the drop. A copy of whole rows under their column names replaces no single column.
func (d *drop) isCurrent(record *copyRecord) (bool, error) {
	if d.column == nil && record.Target == d.table.ID ||
		d.column != nil && (!slices.Contains(record.SourceColumns, d.column.ID) || record.TargetColumn == 0 && record.HasAllColumns && d.hasColumnNames(record.Target)) {
		return false, nil
	}
	return d.hasResult(record, map[causal.Dot]bool{})
}

// hasColumnNames reports whether the table id has most column names of the dropped one.
func (d *drop) hasColumnNames(id commit.TableID) bool {
	target := d.view.GetCatalog().Tables[id]
	return target != nil && d.table.HasColumnMajority(func(column *schema.Column) bool { return column.Hidden || target.GetColumn(column.Name) != nil })
}

// hasResult reports whether the target of record outlasts the drop, or a copy of that target does.
func (d *drop) hasResult(record *copyRecord, visited map[causal.Dot]bool) (bool, error) {
	target := d.view.GetCatalog().Tables[record.Target]
	if target == nil || visited[record.writer] {
		return false, nil
	} else if d.isLive(target) && (record.TargetColumn == 0 || findLiveColumn(target, record.TargetColumn) != nil) {
		return true, nil
	}
	visited[record.writer] = true
	records, err := loadCopyRecords(d.view, record.Target)
	for _, next := range records {
		if err == nil && (record.TargetColumn == 0 || slices.Contains(next.SourceColumns, record.TargetColumn)) {
			var hasResult bool
			if hasResult, err = d.hasResult(&next, visited); hasResult {
				return true, nil
			}
		}
	}
	return false, err
}

// dropsColumn reports whether the drop includes the column id.
func (d *drop) dropsColumn(id commit.ColumnID) bool { return d.column == nil || d.column.ID == id }
