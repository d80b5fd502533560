package backend

import (
	"runtime"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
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
	statement, depth := &getTransaction(ctx).Statement, countEnclosingViews()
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

// countEnclosingViews reads the call stack, because go-mysql-server reports the start of a view's expansion but not its end.
func countEnclosingViews() (viewCount int) {
	var callers [256]uintptr
	for skipCount := 0; ; skipCount += len(callers) {
		callerCount := runtime.Callers(skipCount, callers[:])
		for _, caller := range callers[:callerCount] {
			if strings.HasSuffix(runtime.FuncForPC(caller-1).Name(), "(*Builder).resolveView") {
				viewCount++
			}
		}
		if callerCount < len(callers) {
			return max(0, viewCount-1) // the innermost call is for the view itself
		}
	}
}
