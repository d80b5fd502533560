package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// runExplain replaces the text "NULL" in go-mysql-server's placeholder for the tabular format. Clients fail to decode it in an integer column.
func (s *Session) runExplain(ctx *sql.Context, statement parsedStatement, tree *sqlparser.Explain) (resultSet, error) {
	result, err := s.runQuery(ctx, statement, tree)
	if err != nil || len(result.columns) != len(plan.DescribeSchema) {
		return result, err
	}
	rows, err := result.readRows(ctx)
	for _, row := range rows {
		for index, cell := range row {
			if cell == "NULL" {
				row[index] = nil
			}
		}
	}
	return resultSet{result.columns, sql.RowsToRowIter(rows...)}, err
}
