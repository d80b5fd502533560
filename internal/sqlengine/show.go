package sqlengine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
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
