package schemachange

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
)

// This file recognizes the copies that no statement shows, such as an application's, by the rows. The creation of the target stands for the
// snapshot, so it must be retained.

// inferTableCopies returns a copy for each newer table without one of records that has most columns of the dropped one, and either its
// name or most of its rows.
func (d *drop) inferTableCopies(records []copyRecord) (copies []objectCopy, _ error) {
	catalog := d.view.GetCatalog()
	_, sourceClock := catalog.GetCreation(d.table.ID, 0)
	for _, id := range slices.Sorted(maps.Keys(catalog.Tables)) {
		target := catalog.Tables[id]
		creation, clock := catalog.GetCreation(id, 0)
		if clock <= sourceClock || !d.isLive(target) || target.IsLocal || d.view.GetTableCounts(id).Rows == 0 ||
			slices.ContainsFunc(records, func(record copyRecord) bool { return record.Target == id && record.TargetColumn == 0 }) {
			continue
		}
		columns := matchColumns(d.table, target)
		if columns == nil {
			continue
		}
		order, err := loadCommitOrder(d.ctx, d.view, creation)
		if err != nil {
			return nil, err
		} else if order == nil {
			continue
		}
		copied := objectCopy{
			Copy:    Copy{Source: d.table.ID, Target: id, SourceColumns: slices.Sorted(maps.Keys(columns)), EqualColumns: columns},
			hasSeen: order.isAncestor, node: d.view.GetNodeName(creation),
		}
		isCopy, err := d.sharesRows(newRowComparison(d.table, target, copied.Copy), copied.hasSeen)
		if err == nil && !isCopy { // the rows can have other keys
			for _, position := range d.table.Primary.Positions {
				delete(columns, d.table.Columns[position].ID)
			}
			isCopy, err = d.sharesRows(newRowComparison(d.table, target, copied.Copy), copied.hasSeen)
		}
		if err != nil {
			return nil, err
		} else if isCopy || catalog.HadName(d.table.ID, target) {
			copies = append(copies, copied)
		}
	}
	return copies, nil
}

// matchColumns returns a Copy.EqualColumns by name if target has most names of source, or else by position if both have as many columns, or nil.
func matchColumns(source, target *schema.Table) map[commit.ColumnID]commit.ColumnID {
	hasNames := source.HasColumnMajority(func(column *schema.Column) bool { return !column.Hidden && target.GetColumn(column.Name) != nil })
	if !hasNames && (len(source.Columns) != len(target.Columns) || len(source.Columns) == len(source.Primary.Positions)) {
		return nil
	}
	columns := map[commit.ColumnID]commit.ColumnID{}
	for position, column := range source.Columns {
		other := target.GetColumn(column.Name)
		if !hasNames {
			other = target.Columns[position]
		}
		if other != nil && !column.Hidden {
			columns[column.ID] = other.ID
		}
	}
	return columns
}

// sharesRows reports whether at least half of the target's rows, or of those that the source had in the snapshot hasSeen, are in the other table.
func (d *drop) sharesRows(comparison *rowComparison, hasSeen func(causal.Dot) bool) (bool, error) {
	if slices.Max(comparison.targetPositions) < 0 {
		return false, nil
	}
	hashValues := func(getValue func(position, targetPosition int) value.Value) uint64 {
		var digest xxhash.Digest
		digest.Reset()
		for position, other := range comparison.targetPositions {
			if other >= 0 {
				_, _ = digest.Write(getValue(position, other))
			}
		}
		return digest.Sum64()
	}
	originalCounts, originalCount, sharedCount := map[uint64]int{}, 0, 0
	err := d.scanPastRows(hasSeen, func(_ *merge.Row, past, _ []value.Value) {
		converted := comparison.convertValues(past)
		originalCounts[hashValues(func(position, _ int) value.Value { return converted[position] })]++
		originalCount++
	})
	if err != nil || originalCount == 0 {
		return false, err
	}
	var projection merge.Projection
	err = d.view.ScanRows(comparison.target.ID, func(birthKey []byte, record *merge.Record) error {
		values, err := projection.GetValues(comparison.target, birthKey, record.SelectLastRow())
		if values != nil {
			if hash := hashValues(func(_, position int) value.Value { return values[position] }); originalCounts[hash] > 0 {
				originalCounts[hash]--
				sharedCount++
			}
		}
		return err
	})
	return 2*sharedCount >= min(originalCount, int(d.view.GetTableCounts(comparison.target.ID).Rows)), err
}

// scanPastRows visits the rows that the dropped table had in the snapshot hasSeen, with their values then and now, which are nil for a
// deleted row. It omits those whose earlier values the node lacks.
func (d *drop) scanPastRows(hasSeen func(causal.Dot) bool, visit func(row *merge.Row, past, present []value.Value)) error {
	var projections [2]merge.Projection
	var rewound merge.Record
	rows := d.view.NewRowReader(d.table.ID)
	defer rows.Close()
	return d.view.ScanRows(d.table.ID, func(birthKey []byte, record *merge.Record) error {
		past := record
		if slices.ContainsFunc(record.Versions, func(version merge.Version) bool { return !hasSeen(version.Dot) }) {
			supersessions, err := rows.GetHistory(birthKey, record)
			if past = &rewound; err == nil {
				err = new(merge.NewTimeline(record, supersessions)).Rewind(past, func(dot causal.Dot) bool { return !hasSeen(dot) })
			}
			if errors.Is(err, commitlog.ErrHistoryPending) || errors.Is(err, merge.ErrContentCollected) {
				return nil
			} else if err != nil {
				return err
			}
		}
		for _, generation := range past.ListGenerations() {
			row := record.SelectRow(generation)
			before, beforeErr := projections[0].GetValues(d.table, birthKey, past.SelectRow(generation))
			after, afterErr := projections[1].GetValues(d.table, birthKey, row)
			if err := errors.Join(beforeErr, afterErr); err != nil {
				return err
			} else if before != nil {
				visit(row, before, after)
			}
		}
		return d.ctx.Err()
	})
}

// inferColumnCopies returns a copy for each newer column without one of records that was filled in the rows older than it.
func (d *drop) inferColumnCopies(records []copyRecord) (copies []objectCopy, _ error) {
	_, sourceClock := d.view.GetCatalog().GetCreation(d.table.ID, d.column.ID)
	for _, target := range d.table.Columns {
		creation, clock := d.view.GetCatalog().GetCreation(d.table.ID, target.ID)
		if clock <= sourceClock || !target.IsStored || !d.column.IsStored ||
			slices.ContainsFunc(records, func(record copyRecord) bool { return record.Target == d.table.ID && record.TargetColumn == target.ID }) {
			continue
		}
		order, err := loadCommitOrder(d.ctx, d.view, creation)
		var hasSeen func(causal.Dot) bool
		if err == nil && order != nil {
			hasSeen, err = d.inferColumnSnapshot(target, order)
		}
		if err != nil {
			return nil, err
		} else if hasSeen != nil {
			copied := Copy{Source: d.table.ID, Target: d.table.ID, SourceColumns: []commit.ColumnID{d.column.ID}, TargetColumn: target.ID}
			copies = append(copies, objectCopy{Copy: copied, hasSeen: hasSeen, node: d.view.GetNodeName(creation)})
		}
	}
	return copies, nil
}

// inferColumnSnapshot returns objectCopy.hasSeen, or nil if target, whose addition has the given order, is no copy of the dropped column.
//
// It is one if nine in ten of its values equal their row's. Other values can be computed from anything, so then only the writes
// count as missed that are concurrent with both its addition and its first value. They would be conflicts if they arrived after the drop.
func (d *drop) inferColumnSnapshot(target *schema.Column, order *commitOrder) (func(causal.Dot) bool, error) {
	position, targetPosition := d.table.GetPosition(d.column.ID), d.table.GetPosition(target.ID)
	var first merge.Version
	rowCount, filledCount, equalCount, isConstant := 0, 0, 0, true
	err := d.scanPastRows(order.isAncestor, func(row *merge.Row, past, present []value.Value) {
		if present == nil || past[position].IsNull() {
			return
		}
		filled, register := present[targetPosition], row.GetRegister(target.ID)
		if converted, _ := target.Type.Coerce(past[position]); !bytes.Equal(converted, target.Fill) {
			rowCount++
		}
		if len(register) == 0 || filled.IsNull() || bytes.Equal(filled, target.Fill) {
			return
		}
		isConstant = isConstant && (filledCount == 0 || bytes.Equal(first.Value, filled))
		if filledCount++; filledCount == 1 || register[0].Clock < first.Clock {
			first = merge.Version{Stamp: register[0].Stamp, Value: bytes.Clone(filled)}
		}
		if slices.ContainsFunc([]value.Value{past[position], present[position]}, func(original value.Value) bool {
			converted, _ := target.Type.Coerce(original)
			return bytes.Equal(converted, filled)
		}) {
			equalCount++
		}
	})
	switch {
	case err != nil || filledCount == 0 || 2*filledCount < rowCount:
		return nil, err
	case 10*equalCount >= 9*filledCount:
		return order.isAncestor, nil
	case isConstant && filledCount > 1:
		return nil, nil
	}
	backfill, err := loadCommitOrder(d.ctx, d.view, first.Dot)
	if backfill == nil {
		return nil, err
	}
	return func(dot causal.Dot) bool { return !order.isConcurrent(dot) || backfill.isAncestor(dot) }, err
}
