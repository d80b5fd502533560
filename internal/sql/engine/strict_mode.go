package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

var errDivisionByZero = mysql.NewSQLError(expression.ERDivisionByZero, "22012", "Division by 0; write NULLIF(divisor, 0) to get NULL")

// strictWarnings gives the SQLSTATE of each warning that a write in strict mode turns into an error. Each is all that
// reports a lost value.
var strictWarnings = map[int]string{
	expression.ERDivisionByZero: "22012", mysql.ERTruncatedWrongValue: "22007", errorConcatenationCut: "HY000", errorWrongValueForType: "HY000",
	errorDatetimeOverflow: "22008",
}

const errorConcatenationCut, errorWrongValueForType, errorDatetimeOverflow = 1260, 1411, 1441

// AddStoredExpressionDepth implements typing.StatementSession.
func (s *sessionState) AddStoredExpressionDepth(increment int) { s.storedExpressionDepth += increment }

// IsInStoredExpression implements typing.StatementSession.
func (s *sessionState) IsInStoredExpression() bool { return s.storedExpressionDepth > 0 }

// Warn records the first of strictWarnings. A generated column converts as it does for a synced row, without an error.
func (s *sessionState) Warn(warning *sql.Warning) {
	if warning.Code == mysql.ERNotSupportedYet && strings.HasPrefix(warning.Message, "Setting CHARACTER SET") { // the library says so of CREATE DATABASE, wrongly
		return
	} else if s.strictWarning == nil && strictWarnings[warning.Code] != "" && (s.storedExpressionDepth == 0 || warning.Code == expression.ERDivisionByZero) {
		s.strictWarning = warning
	}
	s.storeWarning(warning)
}

// checkStrictWarnings runs write, and fails if that raises one of strictWarnings where MySQL's strict mode forbids it: in
// a value, condition or default. isIgnored is true under IGNORE. The caller must undo a write that fails.
func (s *Session) checkStrictWarnings(ctx *sql.Context, isIgnored bool, write func() (resultSet, error)) (resultSet, error) {
	defer func(outer *sql.Warning) { s.state.strictWarning = outer }(s.state.strictWarning) // that of the write which fired a trigger
	s.state.strictWarning = nil
	result, err := write()
	switch warning := s.state.strictWarning; {
	case warning == nil || isIgnored || !sql.LoadSqlMode(ctx).Strict():
	case warning.Code == expression.ERDivisionByZero:
		return resultSet{}, errDivisionByZero // also if err is the consequence of the NULL
	case err == nil:
		return resultSet{}, mysql.NewSQLError(warning.Code, strictWarnings[warning.Code], "%s", warning.Message)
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
