package backend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/hooks"
)

const (
	maxViewDepth = 32
	// maxViewExpansionCount bounds the views that one view expands to, which can double with each level.
	maxViewExpansionCount = 1000
)

// ErrorRecursiveView is MySQL's number for a view that refers to itself.
const ErrorRecursiveView = 1462

// checkViewNesting is called before go-mysql-server expands the view name. Views that two nodes changed while apart
// can form a cycle, so a check at their creation is not enough.
func checkViewNesting(ctx *sql.Context, name string) error {
	statement, depth := &getTransaction(ctx).Statement, max(0, hooks.CountExpandingViews()-1) // the innermost call is for the view itself
	if statement.viewExpansionCount++; depth == 0 {
		statement.viewExpansionCount = 0
	}
	switch {
	case depth >= maxViewDepth:
		return mysql.NewSQLError(ErrorRecursiveView, "", "view %s refers to itself, or exceeds the limit of %d nested views; replace or drop it",
			name, maxViewDepth)
	case statement.viewExpansionCount > maxViewExpansionCount:
		return mysql.NewSQLError(mysql.ERTooManyTables, "", "a view that uses view %s exceeds the limit of %d references to views",
			name, maxViewExpansionCount)
	}
	return ctx.Err()
}
