package schemachange

import (
	"context"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// drop is the drop of table or, unless that is nil, of its column. view precedes it.
type drop struct {
	ctx    context.Context
	view   *store.View
	rows   *store.RowReaders
	table  *schema.Table
	column *schema.Column
	// columnDefault is the result of FindConstantDefault for column.
	columnDefault value.Value
	// isLive reports whether a table of view outlasts the statement.
	isLive           func(*schema.Table) bool
	connectionCopies []Copy
	// clearingRecords has the records of RecordClearing for the dropped object.
	clearingRecords []copyRecord
	// followsClearing is true if there is such a record, or a copy so far has had a result of findClearings.
	followsClearing bool
	// runSnapshots caches the results of listRunSnapshots.
	runSnapshots map[runID][]runSnapshot

	// missed holds the commits with a write that a copy lacks. contested holds the rows that need a conflict although the drop covers their writes.
	missed    map[causal.Dot]bool
	contested store.ContestedRows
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
	// isAssumed, unless it is nil, reports whether only a client's query of whole rows says that the copy lacks a commit's write of the dropped column.
	isAssumed func(causal.Dot) bool
	// node made the copy.
	node string
	// writer is the commit of the record, or zero.
	writer causal.Dot
	// lastRun is the last commit that has run a recorded statement with this target, or zero.
	lastRun merge.Stamp
}

func (d *drop) listCopies() (copies []objectCopy, _ error) {
	records, err := loadCopyRecords(d.view, d.table.ID)
	if err != nil {
		return nil, err
	}
	var statements, current []copyRecord
	for _, copied := range d.connectionCopies {
		if copied.Source == d.table.ID {
			records = append(records, copyRecord{Copy: copied})
		}
	}
	for _, record := range records {
		if d.isClearingRecord(&record) {
			d.clearingRecords = append(d.clearingRecords, record)
		} else if !record.IsByClient {
			statements = append(statements, record)
		}
		if isCurrent, err := d.isCurrent(&record); err != nil {
			return nil, err
		} else if isCurrent {
			current = append(current, record)
		}
	}
	inferCopies := d.inferTableCopies
	if d.column != nil {
		inferCopies = d.inferColumnCopies
	}
	if copies, err = inferCopies(statements); err != nil {
		return nil, err
	}
	inferredCount := len(copies)
	for _, record := range current {
		if slices.ContainsFunc(current, func(later copyRecord) bool { return later.repeats(d.view, &record) }) {
			continue
		}
		copied := d.newObjectCopy(record)
		if !record.IsByClient {
			for _, other := range statements {
				if other.hasSameTarget(record.Copy) && other.lastRun.Clock > copied.lastRun.Clock {
					copied.lastRun = other.lastRun
				}
			}
			copies = append(copies, copied)
		} else if index := slices.IndexFunc(copies[:inferredCount], func(inferred objectCopy) bool { return inferred.hasSameTarget(record.Copy) }); index >= 0 {
			hasSeen := copies[index].hasSeen // the inferred copy can compare values, and the record has what was read
			copies[index].hasSeen = func(dot causal.Dot) bool { return hasSeen(dot) && copied.hasSeen(dot) }
			if copied.isAssumed != nil {
				copies[index].isAssumed = hasSeen
			}
		} else if !slices.ContainsFunc(statements, func(statement copyRecord) bool { return statement.hasSameTarget(record.Copy) }) {
			if isOlder, err := d.hasRowsOlderThanTarget(record.Copy); err != nil {
				return nil, err
			} else if isOlder || record.FollowsTableScan {
				copies = append(copies, copied)
			}
		}
	}
	return copies, nil
}

func (d *drop) newObjectCopy(record copyRecord) objectCopy {
	snapshot := d.view.Store.GetGraph().Expand(record.Snapshot)
	copied := objectCopy{Copy: record.Copy, node: d.view.Store.GetOptions().Node, writer: record.writer}
	copied.hasSeen = func(dot causal.Dot) bool {
		return dot == record.writer && !record.PrecedesOwnWrite || snapshot.Covers(dot)
	}
	if record.IsByClient && record.HasAllColumns && d.column != nil {
		copied.isAssumed = func(causal.Dot) bool { return true }
	}
	if !record.writer.IsZero() {
		copied.node = d.view.GetNodeName(record.writer)
	}
	return copied
}

// hasRowsOlderThanTarget reports whether the dropped table had a row when the target of copied was created. Otherwise there was nothing to migrate.
func (d *drop) hasRowsOlderThanTarget(copied Copy) (isOlder bool, _ error) {
	_, creationClock := d.view.GetCatalog().GetCreation(copied.Target, copied.TargetColumn)
	isOlderPresence := func(version merge.Version) bool {
		return version.Column == commit.PresenceColumn && version.Clock < creationClock
	}
	err := d.view.ScanRows(d.table.ID, func(birthKey []byte, record *merge.Record) error {
		if isOlder = isOlder || slices.ContainsFunc(record.GetPresence(), isOlderPresence); isOlder || !record.HasDeletion() {
			return d.ctx.Err()
		}
		supersessions, err := d.rows.GetHistory(d.table.ID, birthKey, record)
		isOlder = len(supersessions) == 0 || slices.ContainsFunc(supersessions, func(removed merge.Supersession) bool { return slices.ContainsFunc(removed.Versions, isOlderPresence) })
		if errors.Is(err, commitlog.ErrHistoryPending) {
			isOlder, err = true, nil
		}
		return err
	})
	return isOlder, err
}

// isCurrent reports whether record is of the dropped object, and its result outlasts the drop. A copy of whole rows under their column names replaces no single
// column. A client that has read whole rows can have used any column, and another connection's query need not be the writer's source, so such a record counts only while the log retains it.
func (d *drop) isCurrent(record *copyRecord) (bool, error) {
	isPruned := !record.writer.IsZero() && d.view.IsPruned(record.writer)
	if record.HasOtherReader && isPruned || d.column == nil && record.Target == d.table.ID || d.column != nil && (!slices.Contains(record.SourceColumns, d.column.ID) ||
		record.HasAllColumns && (record.IsByClient && isPruned || record.TargetColumn == 0 && d.hasColumnNames(record.Target))) {
		return false, nil
	}
	return d.hasResult(record, map[string]bool{})
}

// hasColumnNames reports whether the table id has most column names of the dropped one.
func (d *drop) hasColumnNames(id commit.TableID) bool {
	target := d.view.GetCatalog().Tables[id]
	return target != nil && d.table.HasColumnMajority(func(column *schema.Column) bool { return column.Hidden || target.GetColumn(column.Name) != nil })
}

// hasResult reports whether the target of record outlasts the drop, or a copy of that target does.
func (d *drop) hasResult(record *copyRecord, visited map[string]bool) (bool, error) {
	target := d.view.GetCatalog().Tables[record.Target]
	if target == nil || visited[record.key] {
		return false, nil
	} else if d.isLive(target) && (record.TargetColumn == 0 || findLiveColumn(target, record.TargetColumn) != nil) {
		return true, nil
	}
	visited[record.key] = true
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
