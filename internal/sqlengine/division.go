package sqlengine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

var errDivisionByZero = mysql.NewSQLError(expression.ERDivisionByZero, "22012", "Division by 0; write NULLIF(divisor, 0) to get NULL")

// Warn counts the divisions by zero, which every operator reports by this warning alone.
func (s *sessionState) Warn(warning *sql.Warning) {
	if warning.Code == expression.ERDivisionByZero {
		s.zeroDivisionCount++
	}
	s.BaseSession.Warn(warning)
}

// checkDivisions runs write, and fails if that divides by zero where MySQL's strict mode forbids it: in a value,
// condition, default or trigger. The caller must undo a write that fails.
func (s *Session) checkDivisions(ctx *sql.Context, tree sqlparser.Statement, write func() (resultSet, error)) (resultSet, error) {
	earlierCount := s.state.zeroDivisionCount
	result, err := write()
	if s.state.zeroDivisionCount > earlierCount && !hasIgnoreKeyword(tree) && sql.LoadSqlMode(ctx).Strict() {
		return resultSet{}, errDivisionByZero // also if err is the consequence of the NULL
	}
	return result, err
}

func hasIgnoreKeyword(tree sqlparser.Statement) bool {
	switch tree := tree.(type) {
	case *sqlparser.Insert:
		return tree.Ignore != ""
	case *sqlparser.Update:
		return tree.Ignore != ""
	default:
		return false
	}
}
