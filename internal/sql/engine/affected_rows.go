package engine

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/planner"
)

// This file corrects the row count and the insert ID that a write reports.

// executeInsert sets the insert ID as MySQL does. go-mysql-server misses the values that REPLACE and
// INSERT ... SELECT generate, and repeats an earlier statement's.
func (s *Session) executeInsert(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	lastInsertID := &ctx.GetLastQueryInfo().LastInsertId
	s.hasAssignedInsertID = false
	result, err := s.startInsert(ctx, statement)
	if err != nil {
		return result, err
	}
	rows, err := sql.RowIterToRows(ctx, result.rows)
	if err != nil {
		return result, err
	}
	ids, counts := s.transaction.Statement.InsertIDs, s.transaction.Statement.RowCounts
	var reportedID uint64
	if ids.FirstGenerated != 0 {
		reportedID = ids.FirstGenerated
		lastInsertID.Store(int64(reportedID))
	} else if s.hasAssignedInsertID {
		reportedID = uint64(lastInsertID.Load())
	} else if counts.Inserted+counts.Changed > 0 {
		reportedID = ids.LastWritten
	}
	if len(rows) == 1 && types.IsOkResult(rows[0]) {
		summary := rows[0][0].(types.OkResult)
		summary.InsertID, summary.RowsAffected = reportedID, countAffectedRows(ctx, counts)
		rows[0][0] = summary
	}
	return resultSet{result.columns, sql.RowsToRowIter(rows...)}, nil
}

// executeDelete counts the rows of a DELETE with a join. go-mysql-server counts their combinations.
func (s *Session) executeDelete(ctx *sql.Context, statement parsedStatement, tree *sqlparser.Delete) (resultSet, error) {
	if err := checkTargetDatabases(ctx, tree); err != nil {
		return resultSet{}, err
	}
	result, err := s.collectResult(ctx, statement)
	if err != nil || len(tree.Targets) == 0 {
		return result, err
	}
	rowCount := s.transaction.Statement.DeletedRowCount
	ctx.GetLastQueryInfo().RowCount.Store(int64(rowCount))
	return resultSet{result.columns, sql.RowsToRowIter(sql.Row{types.OkResult{RowsAffected: rowCount}})}, nil
}

// checkTargetDatabases refuses a target whose database is not that of the table which the DELETE reads under its name.
// go-mysql-server ignores the database of a target.
func checkTargetDatabases(ctx *sql.Context, tree *sqlparser.Delete) error {
	for _, target := range tree.Targets {
		isRead := target.DbQualifier.IsEmpty()
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			table, isTable := node.(*sqlparser.AliasedTableExpr)
			if isTable {
				name, isNamed := table.Expr.(sqlparser.TableName)
				isRead = isRead || isNamed && strings.EqualFold(cmp.Or(table.As.String(), name.Name.String()), target.Name.String()) &&
					strings.EqualFold(cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), target.DbQualifier.String())
			}
			_, isCondition := node.(sqlparser.JoinCondition)
			return !isTable && !isCondition, nil
		}, tree.TableExprs)
		if !isRead {
			return planner.NewUnknownTargetError(target.DbQualifier.String() + "." + target.Name.String())
		}
	}
	return nil
}

// countAffectedRows follows MySQL. go-mysql-server counts at most one deletion for each row of a REPLACE, and
// no update that the column's collation ignores.
func countAffectedRows(ctx *sql.Context, counts backend.RowCounts) uint64 {
	total := counts.Inserted + counts.Deleted + 2*counts.Changed
	if ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0 {
		total += counts.Unchanged
	}
	return total
}
