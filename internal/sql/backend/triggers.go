package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// TriggerFunc runs the triggers that a table has for a time and event, which are sqlparser's names, on one row. A BEFORE
// trigger changes newRow in place.
type TriggerFunc func(ctx *sql.Context, target TriggerTable, time, event string, oldRow, newRow sql.Row) error

// TriggerTable is a stored table that a statement writes.
type TriggerTable struct{ stored *table }

// GetTriggerTable returns false unless written is a stored table.
func GetTriggerTable(written sql.Table) (TriggerTable, bool) {
	if declared, isDeclared := written.(declaredTable); isDeclared {
		written = declared.table
	}
	stored, isStored := written.(*table)
	return TriggerTable{stored}, isStored
}

// IsStored is false for the result of GetTriggerTable for any other table.
func (t TriggerTable) IsStored() bool { return t.stored != nil }

// GetName returns the table's name.
func (t TriggerTable) GetName() string { return t.stored.definition.Name }

// GetDatabaseName returns the name of the table's database, with that of its branch.
func (t TriggerTable) GetDatabaseName() string {
	return (&database{name: t.stored.definition.DatabaseName, branchName: t.stored.branchName}).Name()
}

// GetColumns returns the columns of the rows that a TriggerFunc gets.
func (t TriggerTable) GetColumns() sql.Schema { return t.stored.columns.Schema }

// ListStoredObjects returns the triggers, views and procedures of the table's database.
func (t TriggerTable) ListStoredObjects(ctx *sql.Context) ([]*schema.StoredObject, error) {
	source, err := getTransaction(ctx).open(ctx, t.stored.branchName)
	if err != nil {
		return nil, err
	}
	return source.GetCatalog().GetDatabase(t.stored.definition.DatabaseName).Objects, nil
}

// AddComputedColumn records that the running statement gives a column a value with an input.
func (t TriggerTable) AddComputedColumn(ctx *sql.Context, name string) {
	if column := t.stored.definition.GetColumn(name); column != nil {
		getTransaction(ctx).Statement.computedColumns.add(t.stored.definition, column)
	}
}

// fireTriggers does nothing unless a table that the statement writes has triggers.
func (e *editor) fireTriggers(ctx *sql.Context, time, event string, oldRow, newRow sql.Row) error {
	if fire := getTransaction(ctx).Statement.FireTriggers; fire != nil {
		return fire(ctx, TriggerTable{e.table}, time, event, oldRow, newRow)
	}
	return nil
}

// HideAutoIncrement wraps fireTriggers, which runs the BEFORE INSERT triggers for each row of one statement. As in MySQL,
// they see 0 instead of a generated AUTO_INCREMENT value, and a 0 or NULL that they leave becomes a generated value.
func (t TriggerTable) HideAutoIncrement(fireTriggers func(*sql.Context, sql.Row) error) func(*sql.Context, sql.Row) error {
	position := slices.IndexFunc(t.GetColumns(), func(column *sql.Column) bool { return column.AutoIncrement })
	if position < 0 {
		return fireTriggers
	}
	columnType, previousCount := t.GetColumns()[position].Type, 0
	return func(ctx *sql.Context, row sql.Row) error {
		ids := &getTransaction(ctx).Statement.InsertIDs
		original, isGenerated := row[position], ids.generationCount != previousCount
		if isGenerated {
			row[position] = columnType.Zero()
		}
		err := fireTriggers(ctx, row)
		switch {
		case err != nil || row[position] != nil && row[position] != columnType.Zero():
		case isGenerated:
			row[position] = original
		case row[position] == nil || !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero):
			var generated uint64
			if generated, err = t.stored.GetNextAutoIncrementValue(ctx, nil); err == nil {
				row[position], _, err = columnType.Convert(ctx, generated)
			}
		}
		previousCount = ids.generationCount
		return err
	}
}

func (e *editor) applyCheckOption(ctx *sql.Context, values []value.Value) error {
	checkRow, target := getTransaction(ctx).Statement.CheckRow, TriggerTable{e.table}
	if checkRow == nil {
		return nil
	}
	row, err := e.table.decodeRow(ctx, values)
	if err != nil {
		return err
	} else if err := target.ComputeGenerated(ctx, row); err != nil {
		return err
	}
	return checkRow(ctx, target, row)
}
