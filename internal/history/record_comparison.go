package history

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
)

// recordComparison holds a record before (index 0) and after (index 1) a span.
type recordComparison struct {
	span      Span
	operation commit.Operation
	effect    merge.Effect
	rows      [2]merge.Record
	// changedRows has both sides of each row that the span changed. A row that took the key of another is paired with that one.
	changedRows [][2]*merge.Row
	projections [2]merge.Projection
	values      [2][]value.Value
}

func (c *recordComparison) load(table *schema.Table, row *changeset.Row, timeline *merge.Timeline) (err error) {
	// Rewind cannot tell that a whole record is missing, but the operations name what it held.
	if len(row.Operations) > 0 && row.Operations[0].Decode(&c.operation) == nil {
		err = timeline.LoadEffect(&c.effect, &c.operation, merge.GetStamp(row.Operations[0].Header))
	}
	for side, isUndone := range []func(causal.Dot) bool{c.span.IsAfterStart, c.span.IsAfterEnd} {
		if err == nil {
			err = timeline.Rewind(&c.rows[side], isUndone)
		}
		if c.rows[side].BirthKey = row.Key; c.span.suppression != nil {
			c.rows[side].SetSuppressed(c.span.suppression.rows[derive.RowID{Table: table.ID, Key: string(row.Key)}][side])
		}
	}
	if c.changedRows = c.changedRows[:0]; err != nil {
		return err
	}
	for _, sides := range c.pairRows() {
		if err := c.loadValues(table, sides); err != nil {
			return err
		} else if !slices.EqualFunc(c.values[0], c.values[1], func(before, after value.Value) bool { return bytes.Equal(before, after) }) ||
			c.span.IsBranch && c.changesConflicts(table, sides) {
			c.changedRows = append(c.changedRows, sides)
		}
	}
	return nil
}

func (c *recordComparison) pairRows() (pairs [][2]*merge.Row) {
	birthKey := c.rows[0].BirthKey
	for _, generation := range listGenerations(&c.rows[0], &c.rows[1]) {
		sides := [2]*merge.Row{c.rows[0].SelectRow(generation), c.rows[1].SelectRow(generation)}
		visible := findOnlyVisibleSide(sides)
		index := slices.IndexFunc(pairs, func(other [2]*merge.Row) bool {
			return visible >= 0 && findOnlyVisibleSide(other) == 1-visible && bytes.Equal(other[1-visible].GetKey(birthKey), sides[visible].GetKey(birthKey))
		})
		if index >= 0 {
			pairs[index][visible] = sides[visible]
		} else {
			pairs = append(pairs, sides)
		}
	}
	return pairs
}

// findOnlyVisibleSide returns -1 unless the row is visible on exactly one side.
func findOnlyVisibleSide(sides [2]*merge.Row) int {
	if sides[0].IsVisible() == sides[1].IsVisible() {
		return -1
	}
	return slices.IndexFunc(sides[:], (*merge.Row).IsVisible)
}

func (c *recordComparison) loadValues(table *schema.Table, sides [2]*merge.Row) (err error) {
	for side := 0; side < len(sides) && err == nil; side++ {
		c.values[side], err = c.projections[side].GetValues(table, sides[side].BirthKey, sides[side])
	}
	return err
}

// checkWrites fails with ErrContentCollected if a commit that arrived without its history has superseded a write of the span.
func (c *recordComparison) checkWrites(row *changeset.Row, timeline *merge.Timeline) error {
	writeCount, isInSpan := 0, make(map[causal.Dot]bool, len(row.Operations))
	for index := range row.Operations {
		if operation := &row.Operations[index]; operation.Decode(&c.operation) == nil {
			writeCount, isInSpan[operation.Header.Dot] = writeCount+merge.CountRowWrites(&c.operation), true
		}
	}
	if timeline.CountRewindableWrites(c.span.IsAfterStart, func(dot causal.Dot) bool { return isInSpan[dot] }) < writeCount {
		return merge.ErrContentCollected
	}
	return nil
}

func (c *recordComparison) describeRecord(table *schema.Table, row *changeset.Row, timeline *merge.Timeline) (changes []RowChange, _ error) {
	if err := c.load(table, row, timeline); err != nil {
		return nil, err
	}
	for _, sides := range c.changedRows {
		named := sides[1]
		if findOnlyVisibleSide(sides) == 0 {
			named = sides[0]
		}
		name, err := NameRow(table, row.Key, named)
		if err = cmp.Or(err, c.loadValues(table, sides)); err != nil {
			return nil, err
		}
		change := describeValues(table, c.values[0], c.values[1])
		if change.RowName = name; c.span.IsBranch {
			c.addConflictingChanges(&change, table, sides)
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func describeValues(table *schema.Table, before, after []value.Value) RowChange {
	change := RowChange{Action: ActionUpdate, Columns: []ColumnChange{}}
	if before == nil && after != nil {
		change.Action = ActionInsert
	} else if before != nil && after == nil {
		change.Action = ActionDelete
	}
	for position, column := range table.Columns {
		if before == nil && after == nil || before != nil && after != nil && bytes.Equal(before[position], after[position]) {
			continue
		}
		cell := ColumnChange{Column: column.Name}
		if before != nil {
			cell.Before = encodeValue(column, before[position])
		}
		if after != nil {
			cell.After = encodeValue(column, after[position])
		}
		change.Columns = append(change.Columns, cell)
	}
	return change
}

// changesConflicts reports whether a branch has a change to deliver for a row that shows the same values, which are loaded, on both sides.
func (c *recordComparison) changesConflicts(table *schema.Table, sides [2]*merge.Row) bool {
	before, after := sides[0].AppendConflicts(nil, table, c.values[0]), sides[1].AppendConflicts(nil, table, c.values[1])
	// A refresh can have put the branch's version beside an equal one of the node, which the node can still revert.
	return !slices.Equal(before, after) || sides[0].GetGeneration() != sides[1].GetGeneration() && sides[1].IsVisible() ||
		slices.ContainsFunc(c.listAdded(sides[1].Versions), func(version merge.Version) bool {
			return !version.IsAffirmation() && (len(after) > 0 || len(sides[1].GetRegister(version.Column)) > 1 && version.Kind == commit.KindMerge)
		})
}

// listAdded returns those of versions that the span wrote.
func (c *recordComparison) listAdded(versions []merge.Version) []merge.Version {
	return slices.DeleteFunc(slices.Clone(versions), func(version merge.Version) bool {
		return !c.span.IsAfterStart(version.Dot) || version.HasFlag(merge.FlagRowless)
	})
}

// addConflictingChanges adds to described what a branch wrote into a conflict or discarded from one.
func (c *recordComparison) addConflictingChanges(described *RowChange, table *schema.Table, sides [2]*merge.Row) {
	after := sides[1]
	for _, added := range c.listAdded(after.GetPresence()) {
		if described.Action == ActionUpdate && added.IsDeletion() {
			described.Action, described.IsPending = ActionDelete, after.IsShown()
		} else if described.Action == ActionUpdate && after.IsDeleted() {
			described.Action, described.IsPending = ActionInsert, true
		}
	}
	for _, column := range slices.Concat(table.Columns, table.DroppedColumns) {
		isListed := slices.ContainsFunc(described.Columns, func(cell ColumnChange) bool { return cell.Column == column.Name })
		before, shown, register := sides[0].FindShown(table, column), after.FindShown(table, column), after.GetRegister(column.ID)
		if keys := after.ListCompetingVersions(table, column); !column.IsStored && len(keys) > 1 {
			shown, register = &keys[0], keys
		}
		for _, added := range c.listAdded(register) {
			cell := ColumnChange{Column: column.Name, After: encodeValue(column, added.Value)}
			if before != nil {
				cell.Before = encodeValue(column, before.Value)
			}
			cell.setPending(column, !after.IsShown() || column.Drop != nil || shown == nil || shown.GetID() != added.GetID(), after.IsShown())
			if (cell.IsPending || !isListed) && (column.Drop == nil || after.IsInDropConflict(column, &added)) {
				described.Columns = append(described.Columns, cell)
			}
		}
	}
}
