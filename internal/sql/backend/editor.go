package backend

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/value"
	"meshdb/internal/sql/rowlock"
)

// editor converts go-mysql-server's rows for a rowWriter.
type editor struct {
	table *table
	// savepoint precedes the first write since StatementBegin, and follows its BEFORE triggers, whose effects stay.
	savepoint  Savepoint
	hasWritten bool
	isReplace  bool
}

func (t *table) Inserter(*sql.Context) sql.RowInserter { return &editor{table: t} }
func (t *table) Updater(*sql.Context) sql.RowUpdater   { return &editor{table: t} }
func (t *table) Deleter(*sql.Context) sql.RowDeleter   { return &editor{table: t} }
func (t *table) Replacer(*sql.Context) sql.RowReplacer { return &editor{table: t, isReplace: true} }

// StatementBegin is called for each row of an IGNORE statement, whose failed rows must leave no
// cascades behind. The caller of go-mysql-server undoes a statement that fails as a whole.
func (e *editor) StatementBegin(ctx *sql.Context) {
	e.hasWritten = false
	TriggerTable{e.table}.RecordTarget(ctx)
}

func (e *editor) DiscardChanges(ctx *sql.Context, _ error) error {
	if e.hasWritten {
		getTransaction(ctx).RollbackTo(e.savepoint)
	}
	return nil
}

func (e *editor) StatementComplete(*sql.Context) error { return nil }
func (e *editor) Close(*sql.Context) error             { return nil }

// IsLoadingDump reports whether the session has the settings that a dump sets beside unique_checks = 0.
func IsLoadingDump(ctx *sql.Context) bool {
	return !checksForeignKeys(ctx) && sql.LoadSqlMode(ctx).String() == sql.NoAutoValueOnZero
}

func (e *editor) newWriter(ctx *sql.Context) (rowWriter, error) {
	if e.table.past != nil {
		return rowWriter{}, errPastTableWrite
	} else if err := getTransaction(ctx).Statement.checkWriteTarget(e.table); err != nil {
		return rowWriter{}, err
	} else if !e.hasWritten && !getTransaction(ctx).Statement.FailsWithAnyRow {
		e.savepoint, e.hasWritten = getTransaction(ctx).CreateSavepoint(), true
	}
	source, err := getTransaction(ctx).openForWrite(ctx, e.table.branchName)
	statement := &getTransaction(ctx).Statement
	return rowWriter{
		rowLocker: newRowLocker(ctx, source), target: e.table, checksForeignKeys: checksForeignKeys(ctx),
		allowsDuplicates: statement.AllowsDuplicates, allowsInvalidRows: statement.AllowsInvalidRows, isReplace: e.isReplace,
	}, err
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
			values[position] = getTransaction(ctx).provider.rowIDs.generateRowID()
		} else if values[position], err = e.encodeAssigned(ctx, position, row[position]); err != nil {
			return err
		}
	}
	if err := e.writeRow(ctx, writer, sqlparser.InsertStr, nil, nil, values); err != nil {
		return err
	}
	return e.table.decodeColumns(row, values, TriggerTable{stored: e.table}.listGenerated()) // RETURNING shows the stored results
}

// Update writes only the columns that differ between the rows, over the current row: a cascade of the
// same statement may have changed its other columns.
func (e *editor) Update(ctx *sql.Context, oldRow, newRow sql.Row) error {
	if isUpsert := getTransaction(ctx).Statement.InsertedTable != ""; isUpsert {
		if err := (TriggerTable{stored: e.table}).ComputeGenerated(ctx, newRow); err != nil {
			return err
		}
		if err := e.fireTriggers(ctx, sqlparser.BeforeStr, sqlparser.UpdateStr, oldRow, newRow); err != nil {
			return err
		}
	}
	writer, before, err := e.readCurrentRow(ctx, oldRow)
	if before == nil {
		return err
	}
	after := make([]value.Value, len(before))
	for position, column := range e.table.definition.Columns {
		if column.Hidden || reflect.DeepEqual(oldRow[position], newRow[position]) {
			after[position] = before[position]
		} else if after[position], err = e.encodeAssigned(ctx, position, newRow[position]); err != nil {
			return err
		}
	}
	return e.writeRow(ctx, writer, sqlparser.UpdateStr, oldRow, before, after)
}

// writeRow also fires the AFTER triggers of event, which see the row as it is stored.
func (e *editor) writeRow(ctx *sql.Context, writer rowWriter, event string, oldRow sql.Row, before, after []value.Value) error {
	if err := e.applyCheckOption(ctx, after); err != nil {
		return err
	} else if err := writer.writeRow(e.table.definition, before, after); err != nil {
		return e.withholdExcludedRow(ctx, err)
	}
	for _, check := range e.table.definition.Checks {
		if check.DividesByZero(after) && (before == nil || !check.DividesByZero(before)) {
			ctx.Warn(expression.ERDivisionByZero, "Division by 0") // strict mode turns it into an error
		}
	}
	transaction := getTransaction(ctx)
	if err := transaction.recordWrittenKey(e.table.definition, before, after); err != nil {
		return err
	}
	if transaction.Statement.RowCounts.addWrite(before, after); before == nil {
		transaction.markCopied(writer.source, e.table.definition, after)
	}
	if err := transaction.markComputed(writer.source, e.table, before, after); err != nil || transaction.Statement.FireTriggers == nil {
		return err
	}
	newRow, err := e.table.decodeRow(ctx, after)
	if err != nil {
		return err
	}
	return e.fireTriggers(ctx, sqlparser.AfterStr, event, oldRow, newRow)
}

// withholdExcludedRow returns writeErr, unless it is a newDuplicateError with a row that the statement's view excludes. REPLACE and ON DUPLICATE
// KEY UPDATE would read and change that row, so they get the error of an INSERT.
func (e *editor) withholdExcludedRow(ctx *sql.Context, writeErr error) error {
	checkRow := getTransaction(ctx).Statement.CheckExistingRow
	var wrapper interface{ Cause() error }
	if checkRow == nil || !errors.As(writeErr, &wrapper) {
		return writeErr
	}
	duplicate, isDuplicate := errors.AsType[sql.UniqueKeyError](wrapper.Cause())
	if !isDuplicate {
		return writeErr
	}
	err := checkRow(ctx, TriggerTable{e.table}, duplicate.Existing)
	if sql.ErrCheckConstraintViolated.Is(err) {
		return mysql.NewSQLError(mysql.ERDupEntry, mysql.SSDupKey, "%s, in a row outside the view", duplicate.Error())
	}
	return cmp.Or(err, writeErr)
}

// addWrite takes nil as before for an insert.
func (c *RowCounts) addWrite(before, after []value.Value) {
	switch {
	case before == nil:
		c.Inserted++
	case slices.EqualFunc(before, after, value.Value.HasSameContent):
		c.Unchanged++
	default:
		c.Changed++
	}
}

func (e *editor) Delete(ctx *sql.Context, row sql.Row) error {
	statement := &getTransaction(ctx).Statement
	if statement.FireTriggers != nil { // a join can return a row again, or the NULLs of an outer join
		if _, current, err := e.readCurrentRow(ctx, row); current == nil {
			return err
		} else if err := e.fireTriggers(ctx, sqlparser.BeforeStr, sqlparser.DeleteStr, row, nil); err != nil {
			return err
		}
	}
	writer, before, err := e.readCurrentRow(ctx, row)
	if before == nil {
		return err
	}
	statement.RowCounts.Deleted++
	statement.DeletedRowCount++
	if err := writer.deleteRow(e.table.definition, before); err != nil {
		return err
	}
	return e.fireTriggers(ctx, sqlparser.AfterStr, sqlparser.DeleteStr, row, nil)
}

// readCurrentRow returns the values at the key of row, which are nil if the statement has removed it.
func (e *editor) readCurrentRow(ctx *sql.Context, row sql.Row) (rowWriter, []value.Value, error) {
	writer, err := e.newWriter(ctx)
	if err != nil {
		return writer, nil, err
	}
	key, err := TriggerTable{e.table}.EncodeKey(row)
	if key == nil {
		return writer, nil, err
	}
	if err := writer.lockRow(e.table.definition, key, rowlock.Exclusive); err != nil {
		return writer, nil, err
	}
	if temporary := writer.transaction.temporaryTables[e.table.branchName]; temporary != nil {
		temporary.replacedRowCount++
	}
	values, err := writer.source.Get(e.table.definition, key)
	return writer, values, err
}

// encodeValue leaves a generated column NULL for ComputeGenerated.
func (t *table) encodeValue(position int, sqlValue any) (value.Value, error) {
	column := t.definition.Columns[position]
	if column.Generated.IsSet() {
		return value.Null, nil
	} else if lazy, isLazy := sqlValue.(*lazyValue); isLazy && lazy.table.definition.ID == t.definition.ID && lazy.position == position {
		return lazy.reference, nil
	}
	encoded, err := t.columnTypes[position].Encode(sqlValue)
	if err != nil {
		return nil, fmt.Errorf("column %s: %w", column.Name, err)
	}
	return encoded, nil
}

// encodeAssigned also applies NO_ZERO_DATE, by the warning that strict mode turns into an error.
func (e *editor) encodeAssigned(ctx *sql.Context, position int, sqlValue any) (value.Value, error) {
	if date, isDate := sqlValue.(time.Time); isDate && date.Equal(types.ZeroTime) {
		if mode := sql.LoadSqlMode(ctx); mode.ModeEnabled("NO_ZERO_DATE") || mode.ModeEnabled(sql.Traditional) {
			ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect date value: '0000-00-00' for column '%s'", e.table.definition.Columns[position].Name)
		}
	}
	return e.table.encodeValue(position, sqlValue)
}
