package backend

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
	"meshdb/internal/sql/rowlock"
)

// This file holds what an UPDATE does with one row of a stored table.

// IsGenerated reports whether the column at position is a generated column.
func (t TriggerTable) IsGenerated(position int) bool {
	return t.stored.definition.Columns[position].Generated.IsSet()
}

// GetColumnType returns the declared type of the column at position.
func (t TriggerTable) GetColumnType(position int) *value.Type {
	return t.stored.definition.Columns[position].Type
}

// EncodeKey returns the stored primary key of row, or nil if row is the NULLs of an outer join.
func (t TriggerTable) EncodeKey(row sql.Row) (key []byte, _ error) {
	for _, position := range t.stored.definition.Primary.Positions {
		columnType := t.stored.columnTypes[position]
		encoded, err := columnType.Encode(row[position])
		if err != nil || encoded.IsNull() {
			return nil, err
		}
		key = columnType.AppendKey(key, encoded)
	}
	return key, nil
}

// IsChanged reports whether newRow would be stored as other bytes than oldRow. A collation would hide a change of case.
func (t TriggerTable) IsChanged(oldRow, newRow sql.Row) (bool, error) {
	for position := range oldRow {
		if reflect.DeepEqual(oldRow[position], newRow[position]) {
			continue
		}
		after, err := t.stored.encodeValue(position, newRow[position])
		if err != nil {
			return false, err
		}
		before, err := t.stored.encodeValue(position, oldRow[position])
		if err != nil || !before.HasSameContent(after) {
			return true, err
		}
	}
	return false, nil
}

// SetUpdateTimes gives the statement's time to each ON UPDATE CURRENT_TIMESTAMP column of row that is not in assignedPositions.
func (t TriggerTable) SetUpdateTimes(ctx *sql.Context, row sql.Row, assignedPositions []int) error {
	for position, column := range t.stored.definition.Columns {
		if !column.OnUpdate.IsSet() || slices.Contains(assignedPositions, position) {
			continue
		}
		precision := t.GetColumns()[position].Type.(sql.DatetimeType).Precision()
		now, err := function.NewNow(ctx, expression.NewLiteral(int64(precision), types.Int64))
		if err != nil {
			return err
		}
		if row[position], err = now.Eval(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// CorrectUpdateTimes follows the BEFORE triggers, which can change a row or undo its change. Each ON UPDATE CURRENT_TIMESTAMP
// column of newRow that is not in assignedPositions gets the statement's time if the row changes, and else its value in oldRow.
func (t TriggerTable) CorrectUpdateTimes(ctx *sql.Context, oldRow, newRow sql.Row, assignedPositions []int) error {
	for position, column := range t.stored.definition.Columns {
		if column.OnUpdate.IsSet() && !slices.Contains(assignedPositions, position) {
			newRow[position] = oldRow[position]
		}
	}
	if isChanged, err := t.IsChanged(oldRow, newRow); !isChanged || err != nil {
		return err
	}
	return t.SetUpdateTimes(ctx, newRow, assignedPositions)
}

func (t TriggerTable) listGenerated() (positions []int) {
	for position := range t.stored.definition.Columns {
		if t.IsGenerated(position) {
			positions = append(positions, position)
		}
	}
	return positions
}

// ComputeGenerated sets the generated columns of row.
func (t TriggerTable) ComputeGenerated(ctx *sql.Context, row sql.Row) (err error) {
	generated := t.listGenerated()
	if generated == nil {
		return nil
	}
	values := make([]value.Value, len(row))
	for position := range row {
		if values[position], err = t.stored.encodeValue(position, row[position]); err != nil {
			return err
		}
	}
	if t.stored.definition.ComputeGeneratedContext(ctx, values); ctx.Err() != nil {
		return ctx.Err()
	}
	return t.stored.decodeColumns(row, values, generated)
}

// UpdateRow writes one row, and fires its AFTER triggers. After an error in a statement with IGNORE, nothing of that remains.
func (t TriggerTable) UpdateRow(ctx *sql.Context, oldRow, newRow sql.Row) error {
	updater := &editor{table: t.stored}
	err := updater.Update(ctx, oldRow, newRow)
	if err != nil {
		_ = updater.DiscardChanges(ctx, err) // it cannot fail
	}
	return err
}

// LockRow makes the commit fail if another commit has changed the row at key since the snapshot. An UPDATE that assigns
// the snapshot's values writes nothing, and must not be acknowledged if the row has other values by then.
func (t TriggerTable) LockRow(ctx *sql.Context, key []byte) error {
	source, err := getTransaction(ctx).openForWrite(ctx, t.stored.branchName)
	if err != nil || t.stored.IsTemporary() {
		return err
	}
	if err := newRowLocker(ctx, source).lockRow(t.stored.definition, key, rowlock.Exclusive); err != nil {
		return err
	}
	return cmp.Or(source.Lock(t.stored.definition.ID, key), getTransaction(ctx).markUnchangedRow(source, t.stored.definition, key))
}
