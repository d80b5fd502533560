package backend

import (
	"fmt"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/value"
)

// editor converts go-mysql-server's rows for a rowWriter.
type editor struct {
	table     *table
	savepoint Savepoint
}

func (t *table) Inserter(*sql.Context) sql.RowInserter { return &editor{table: t} }
func (t *table) Updater(*sql.Context) sql.RowUpdater   { return &editor{table: t} }
func (t *table) Deleter(*sql.Context) sql.RowDeleter   { return &editor{table: t} }
func (t *table) Replacer(*sql.Context) sql.RowReplacer { return &editor{table: t} }

// StatementBegin is called for each row of an IGNORE statement, whose failed rows must leave no
// cascades behind. The caller of go-mysql-server undoes a statement that fails as a whole.
func (e *editor) StatementBegin(ctx *sql.Context) {
	e.savepoint = getTransaction(ctx).CreateSavepoint()
}

func (e *editor) DiscardChanges(ctx *sql.Context, _ error) error {
	getTransaction(ctx).RollbackTo(e.savepoint)
	return nil
}

func (e *editor) StatementComplete(*sql.Context) error { return nil }
func (e *editor) Close(*sql.Context) error             { return nil }

func (e *editor) newWriter(ctx *sql.Context) (rowWriter, error) {
	source, err := getTransaction(ctx).openForWrite(ctx, e.table.branchName)
	return rowWriter{source: source, target: e.table, checksForeignKeys: checksForeignKeys(ctx), allowsDuplicates: getTransaction(ctx).Statement.AllowsDuplicates}, err
}

func (e *editor) Insert(ctx *sql.Context, row sql.Row) error {
	writer, err := e.newWriter(ctx)
	if err != nil {
		return err
	}
	definition := e.table.definition
	values := make([]value.Value, len(definition.Columns))
	for position, column := range definition.Columns {
		if column.Hidden {
			values[position] = getTransaction(ctx).provider.keys.generateRowID()
		} else if values[position], err = e.table.encodeValue(position, row[position]); err != nil {
			return err
		}
	}
	return e.writeRow(ctx, writer, nil, values)
}

// Update writes only the columns that differ between the rows, over the current row: a cascade of the
// same statement may have changed its other columns.
func (e *editor) Update(ctx *sql.Context, oldRow, newRow sql.Row) error {
	writer, before, err := e.readCurrentRow(ctx, oldRow)
	if before == nil {
		return err
	}
	after := make([]value.Value, len(before))
	for position, column := range e.table.definition.Columns {
		if column.Hidden || reflect.DeepEqual(oldRow[position], newRow[position]) {
			after[position] = before[position]
		} else if after[position], err = e.table.encodeValue(position, newRow[position]); err != nil {
			return err
		}
	}
	return e.writeRow(ctx, writer, before, after)
}

func (e *editor) writeRow(ctx *sql.Context, writer rowWriter, before, after []value.Value) error {
	err := writer.writeRow(e.table.definition, before, after)
	if err == nil {
		getTransaction(ctx).Statement.recordWrite(e.table.definition, before, after)
		getTransaction(ctx).markComputed(writer.source, e.table.definition, after)
	}
	return err
}

func (e *editor) Delete(ctx *sql.Context, row sql.Row) error {
	writer, before, err := e.readCurrentRow(ctx, row)
	if before == nil {
		return err
	}
	statement := &getTransaction(ctx).Statement
	statement.recordWrite(e.table.definition, before, nil)
	statement.DeletedRowCount++
	return writer.deleteRow(e.table.definition, before)
}

// readCurrentRow returns the values at the key of row, which are nil if the statement has removed it.
func (e *editor) readCurrentRow(ctx *sql.Context, row sql.Row) (rowWriter, []value.Value, error) {
	writer, err := e.newWriter(ctx)
	if err != nil {
		return writer, nil, err
	}
	definition := e.table.definition
	var key []byte
	for _, position := range definition.Primary.Positions {
		columnType := e.table.columnTypes[position]
		encoded, err := columnType.Encode(row[position])
		if err != nil {
			return writer, nil, err
		}
		key = columnType.AppendKey(key, encoded)
	}
	values, err := writer.source.Get(definition, key)
	return writer, values, err
}

// encodeValue leaves a generated column NULL for ComputeGenerated.
func (t *table) encodeValue(position int, sqlValue any) (value.Value, error) {
	column := t.definition.Columns[position]
	if column.Generated.IsSet() {
		return value.Null, nil
	}
	encoded, err := t.columnTypes[position].Encode(sqlValue)
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	return encoded, nil
}
