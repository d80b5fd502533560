package sqlengine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/types"
)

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
		}
	}
	return resultSet{result.columns, sql.RowsToRowIter(rows...)}, err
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
		if text, isText := column.Type.(sql.TypeWithCollation); isText && show.Full && !types.IsBinaryType(column.Type) {
			row[header.IndexOfColName("Collation")] = text.Collation().Name()
		}
	}
	return sql.RowsToRowIter(rows...), err
}
