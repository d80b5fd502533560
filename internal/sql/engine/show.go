package engine

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// dictionaryShowTypes lists the SHOW statements that MySQL runs as queries of its data dictionary, and so as transactions.
var dictionaryShowTypes = []string{"tables", "table status", "databases", "schemas", "columns", "fields", "index", "triggers"}

func (s *Session) runShow(ctx *sql.Context, statement parsedStatement, show *sqlparser.Show) (resultSet, error) {
	if !s.isInTransaction(ctx) && slices.Contains(dictionaryShowTypes, strings.ToLower(show.Type)) {
		s.explicit.accessMode = ""
	}
	s.transaction.Statement = backend.Statement{IsQuery: true, IsReadOnly: true, NeedsDeclarations: true, ShowsImplicitIndexes: strings.EqualFold(show.Type, "index")}
	if show.Type == syntax.ShowCreateFunction {
		return s.showFunction(ctx, show.Table)
	} else if show.ShowIndexFilterOpt != nil {
		return s.showMatchingIndexes(ctx, statement, show)
	}
	if strings.EqualFold(show.Type, "events") { // CREATE EVENT is refused
		return resultSet{new(plan.ShowEvents).Schema(ctx), sql.RowsToRowIter()}, nil
	}
	if options := show.ShowTablesOpt; strings.EqualFold(show.Type, "triggers") && options != nil && options.DbName != "" {
		// go-mysql-server ignores FROM, and finds the table of each trigger in the current database.
		defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
		ctx.SetCurrentDatabase(options.DbName)
	}
	result, err := s.startExecution(ctx, statement)
	if err != nil {
		if result, err = showInvalidView(ctx, show, s.reportInvalidView(ctx, show, err)); err != nil {
			return result, err
		}
	}
	if result, err = s.correctDefinition(ctx, show, result); err != nil {
		return result, err
	}
	return s.correctDatabaseCollation(ctx, result)
}

// correctDefinition completes the result of SHOW CREATE VIEW, TRIGGER or PROCEDURE, so that a dump restores the same
// object. go-mysql-server omits a view's column list and security, and a routine's sql_mode.
func (s *Session) correctDefinition(ctx *sql.Context, show *sqlparser.Show, result resultSet) (resultSet, error) {
	kind := map[string]schema.ObjectKind{"View": schema.ObjectView, "Trigger": schema.ObjectTrigger, "Procedure": schema.ObjectProcedure}
	if !strings.HasPrefix(strings.ToLower(show.Type), "create ") || kind[result.columns[0].Name] == "" {
		return result, nil
	}
	rows, err := sql.RowIterToRows(ctx, result.rows)
	if err != nil {
		return result, err
	}
	result.rows = sql.RowsToRowIter(rows...)
	databaseName := cmp.Or(show.Table.DbQualifier.String(), ctx.GetCurrentDatabase())
	object, definition := backend.FindDefinition(ctx, databaseName, kind[result.columns[0].Name], show.Table.Name.String())
	if object == nil {
		return result, nil
	}
	row, clauses := rows[0], formatDumpedSecurity(object)
	row[result.columns.IndexOfColName(connectionCollationVariable)] = object.Collation
	if object.Kind == schema.ObjectView {
		columns, query := definition.ConvertBlockComments().SplitView()
		row[1] = strings.TrimSpace("CREATE "+clauses+"VIEW "+expression.QuoteIdentifier(row[0].(string))+" "+columns) + " AS " + query + definition.FormatCheckOption()
	} else if mode := formatDumpedMode(object); mode != "" {
		row[1] = mode
	}
	if object.Kind == schema.ObjectTrigger {
		definition.CutTriggerOrder()
		row[2] = definition.ReplaceAttributes(clauses).ConvertBlockComments().String()
	} else if object.Kind == schema.ObjectProcedure && !s.state.CanReadRoutines(databaseName) {
		row[2] = nil
	}
	return result, nil
}

// formatDumpedSecurity omits root: another server lacks root@%, and whoever loads the dump has no more privileges.
func formatDumpedSecurity(object *schema.StoredObject) string {
	if parseDefiner(object.Definer) == rootAccountName {
		return ""
	}
	return backend.FormatSecurityClauses(object)
}

// formatDumpedMode returns the sql_mode of object if it affects parsing. No other part of it applies to a routine.
func formatDumpedMode(object *schema.StoredObject) string {
	if sql.NewSqlModeFromString(object.SQLMode).ParserOptions() == (sqlparser.ParserOptions{}) {
		return ""
	}
	return object.SQLMode
}

// showMatchingIndexes runs SHOW INDEX with WHERE, which go-mysql-server ignores, as a query of the rows without it.
func (s *Session) showMatchingIndexes(ctx *sql.Context, statement parsedStatement, show *sqlparser.Show) (resultSet, error) {
	result, err := s.startExecution(ctx, parsedStatement{text: statement.text, tree: show})
	if err != nil {
		return result, err
	}
	rows, err := result.readRows(ctx)
	if err != nil || len(rows) == 0 {
		return resultSet{result.columns, sql.RowsToRowIter()}, err
	}
	values := &sqlparser.ValuesStatement{Rows: make(sqlparser.Values, len(rows))}
	for position, column := range result.columns {
		values.Columns = append(values.Columns, sqlparser.NewColIdent(column.Name))
		for index, row := range rows {
			cell, err := column.Type.SQL(ctx, nil, row[position])
			if err != nil {
				return resultSet{}, err
			}
			literal, err := sqlparser.ExprFromValue(cell)
			if err != nil {
				return resultSet{}, err
			}
			values.Rows[index] = append(values.Rows[index], literal)
		}
	}
	source := &sqlparser.AliasedTableExpr{
		Expr: values, As: sqlparser.NewTableIdent("statistics"), Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE},
	}
	statement.tree = &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{source},
		Where: sqlparser.NewWhere(sqlparser.WhereStr, show.ShowIndexFilterOpt),
	}
	matching, err := s.collectResult(ctx, statement)
	return resultSet{result.columns, matching.rows}, err
}

// correctDatabaseCollation puts the current database's collation into the result of SHOW CREATE TRIGGER or
// PROCEDURE. go-mysql-server gives the server's, and mariadb-dump exits without a message if the two differ.
func (s *Session) correctDatabaseCollation(ctx *sql.Context, result resultSet) (resultSet, error) {
	position := result.columns.IndexOfColName("Database Collation")
	if position < 0 {
		return result, nil
	}
	rows, err := sql.RowIterToRows(ctx, result.rows)
	if database, lookupErr := s.engine.executor.Analyzer.Catalog.Database(ctx, ctx.GetCurrentDatabase()); lookupErr == nil {
		for _, row := range rows {
			row[position] = plan.GetDatabaseCollation(ctx, database).Name()
			if result.columns[0].Name == "Trigger" {
				if trigger := backend.FindObject(ctx, database.Name(), schema.ObjectTrigger, row[0].(string)); trigger != nil && result.columns.IndexOfColName("Event") >= 0 {
					row[result.columns.IndexOfColName(connectionCollationVariable)] = trigger.Collation
				}
			}
		}
	}
	return resultSet{result.columns, sql.RowsToRowIter(rows...)}, err
}

// buildShowDatabases omits the database mysql, which mariadb-dump --all-databases would dump: its tables cannot be loaded.
func buildShowDatabases(ctx *sql.Context, show *plan.ShowDatabases) (sql.RowIter, error) {
	original, err := new(rowexec.BaseBuilder).Build(ctx, show, nil)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, original)
	return sql.RowsToRowIter(slices.DeleteFunc(rows, func(row sql.Row) bool { return row[0] == "mysql" })...), err
}

// databaseGrantPattern matches the row of SHOW GRANTS for a whole database, whose name is its second group.
var databaseGrantPattern = regexp.MustCompile("(?s)^(GRANT [A-Z, ]+ ON `)([^`]*)(`\\.\\* TO .*)$")

// buildShowGrants escapes the name of a whole database, which GRANT reads as a pattern. See unescapeDatabaseName.
func buildShowGrants(ctx *sql.Context, show *plan.ShowGrants) (sql.RowIter, error) {
	original, err := new(rowexec.BaseBuilder).Build(ctx, show, nil)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, original)
	for _, row := range rows {
		if match := databaseGrantPattern.FindStringSubmatch(row[0].(string)); match != nil {
			row[0] = match[1] + strings.NewReplacer(`\`, `\\`, "%", `\%`).Replace(match[2]) + match[3]
		}
	}
	return sql.RowsToRowIter(rows...), err
}

func buildShowCreateTable(ctx *sql.Context, show *plan.ShowCreateTable) (sql.RowIter, error) {
	completed, err := backend.CompleteShowCreateTable(show)
	if err != nil {
		return nil, err
	}
	return rowexec.NewBuilder(nil, sql.EngineOverrides{}).Build(ctx, completed, nil)
}

// buildShowColumns corrects the result of SHOW COLUMNS, in which go-mysql-server quotes each default and gives every
// column the default collation.
func buildShowColumns(ctx *sql.Context, show *plan.ShowColumns) (sql.RowIter, error) {
	original, err := new(rowexec.BaseBuilder).Build(ctx, show, nil)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, original)
	header, columns := show.Schema(ctx), show.TargetSchema()
	for _, row := range rows {
		column := columns[columns.IndexOfColName(row[0].(string))]
		if column.Default.IsLiteral() {
			row[header.IndexOfColName("Default")] = information_schema.GetColumnDefault(ctx, column.Default)
		}
		if text, isText := column.Type.(sql.TypeWithCollation); isText && !types.IsBinaryType(column.Type) {
			if row[header.IndexOfColName("Type")] = text.StringWithTableCollation(text.Collation()); show.Full {
				row[header.IndexOfColName("Collation")] = text.Collation().Name()
			}
		}
	}
	return sql.RowsToRowIter(rows...), err
}
