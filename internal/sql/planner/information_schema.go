package planner

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"

	"meshdb/internal/model/hooks"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
)

// unsharedDatabase gives each statement its own copy of a table of information_schema. The analyzer stores in such a table the
// procedures that the statement's account can see.
type unsharedDatabase struct{ sql.Database }

func (d unsharedDatabase) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, exists, err := d.Database.GetTableInsensitive(ctx, name)
	table = hooks.CopyTable(table)
	if generic, isGeneric := table.(*information_schema.InformationSchemaTable); isGeneric && generic.TableName == information_schema.ViewsTableName {
		generic.Reader = readInEachDatabase(generic.Reader)
	} else if isGeneric && generic.TableName == information_schema.EventsTableName {
		generic.Reader = func(*sql.Context, sql.Catalog) (sql.RowIter, error) { return sql.RowsToRowIter(), nil } // CREATE EVENT is refused
	} else if isGeneric && generic.TableName == information_schema.TriggersTableName {
		read := generic.Reader
		generic.Reader = func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
			rows, err := read(ctx, catalog)
			return correctedRows{rows, generic.TableSchema, correctTriggerRow}, err
		}
	} else if columns, isColumns := table.(*information_schema.ColumnsTable); isColumns {
		read := columns.RowIter
		columns.RowIter = func(ctx *sql.Context, catalog sql.Catalog, declared sql.Schema) (sql.RowIter, error) {
			rows, err := read(ctx, catalog, declared)
			return correctedRows{rows, columns.TableSchema, correctColumnRow}, err
		}
	} else if routines, hasProcedures := table.(routinesSource); hasProcedures {
		parameters, _, err := d.Database.GetTableInsensitive(ctx, information_schema.ParametersTableName)
		return &routinesTable{routinesSource: routines, parameters: hooks.CopyTable(parameters).(routinesSource)}, true, err
	}
	return table, exists, err
}

// correctedRows passes correctRow a function that returns the address of the row's value in a column.
type correctedRows struct {
	sql.RowIter
	columns    sql.Schema
	correctRow func(_ *sql.Context, getCell func(columnName string) *any)
}

func (r correctedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if err == nil {
		r.correctRow(ctx, func(columnName string) *any { return &row[r.columns.IndexOfColName(columnName)] })
	}
	return row, err
}

func correctTriggerRow(ctx *sql.Context, getCell func(string) *any) {
	if trigger := backend.FindObject(ctx, fmt.Sprint(*getCell("trigger_schema")), schema.ObjectTrigger, fmt.Sprint(*getCell("trigger_name"))); trigger != nil {
		*getCell("collation_connection") = trigger.Collation
	}
}

func correctColumnRow(ctx *sql.Context, getCell func(string) *any) {
	var precision, scale int
	switch declared := fmt.Sprint(*getCell("column_type")); *getCell("data_type") {
	case "time":
		_, _ = fmt.Sscanf(declared, "time(%d)", &precision) // it is 0 without parentheses
		*getCell("datetime_precision") = precision
	case "float", "double":
		if _, err := fmt.Sscanf(strings.TrimLeft(declared, "floatdube"), "(%d,%d)", &precision, &scale); err == nil {
			*getCell("numeric_precision"), *getCell("numeric_scale") = precision, scale
		}
	}
	if strings.HasSuffix(fmt.Sprint(*getCell("extra")), " GENERATED") {
		if database, err := backend.FindDatabaseDefinition(ctx, fmt.Sprint(*getCell("table_schema"))); err == nil {
			if table := database.GetTable(fmt.Sprint(*getCell("table_name"))); table != nil && table.GetColumn(fmt.Sprint(*getCell("column_name"))) != nil {
				text := table.GetColumn(fmt.Sprint(*getCell("column_name"))).Generated.Text
				if inner, isParenthesized := strings.CutPrefix(text, "("); isParenthesized {
					text = strings.TrimSuffix(inner, ")")
				}
				*getCell("generation_expression") = text
			}
		}
	}
}

type tableReader = func(*sql.Context, sql.Catalog) (sql.RowIter, error)

// readInEachDatabase corrects the reader of information_schema.views, which binds each view in the current database, and omits it
// if that fails.
func readInEachDatabase(read tableReader) tableReader {
	return func(ctx *sql.Context, catalog sql.Catalog) (sql.RowIter, error) {
		defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
		var rows []sql.Row
		for _, database := range catalog.AllDatabases(ctx) {
			ctx.SetCurrentDatabase(database.Name())
			views, err := read(ctx, singleDatabaseCatalog{catalog, database})
			if err != nil {
				return nil, err
			}
			listed, err := sql.RowIterToRows(ctx, views)
			for _, row := range listed {
				correctViewRow(ctx, database.Name(), row)
			}
			if rows = append(rows, listed...); err != nil {
				return nil, err
			}
		}
		return sql.RowsToRowIter(rows...), nil
	}
}

// correctViewRow takes a row of information_schema.views.
func correctViewRow(ctx *sql.Context, databaseName string, row sql.Row) {
	const namePosition, optionPosition, collationPosition = 2, 4, 9
	view, definition := backend.FindDefinition(ctx, databaseName, schema.ObjectView, row[namePosition].(string))
	if view == nil {
		return
	}
	row[collationPosition] = view.Collation
	if clause := strings.ToUpper(definition.FormatCheckOption()); strings.Contains(clause, "LOCAL") {
		row[optionPosition] = "LOCAL"
	} else if clause != "" {
		row[optionPosition] = "CASCADED"
	}
}

// singleDatabaseCatalog lists one database, and still finds the others by name.
type singleDatabaseCatalog struct {
	sql.Catalog
	listed sql.Database
}

func (c singleDatabaseCatalog) AllDatabases(*sql.Context) []sql.Database {
	return []sql.Database{c.listed}
}
