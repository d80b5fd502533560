package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sqlengine/backend"
)

// errHavingWithWindow prevents a wrong result: go-mysql-server applies HAVING after the window functions, and MySQL before.
var errHavingWithWindow = backend.NewUnsupportedError("HAVING in a query with a window function",
	"use WHERE, on a derived table if the condition reads the result of the window function")

// isWindowOutput reports whether node computes window functions, or the aliases of a select list that has some.
func isWindowOutput(node sql.Node) bool {
	if project, isProject := node.(*plan.Project); isProject {
		node = project.Child
	}
	_, isWindow := node.(*plan.Window)
	return isWindow
}

// rowIndependent shows an expression that reads no column to the ONLY_FULL_GROUP_BY check as a function of a
// literal. It keeps its text, by which the check matches expressions.
type rowIndependent struct{ sql.Expression }

func (rowIndependent) Children() []sql.Expression {
	return []sql.Expression{expression.NewLiteral(nil, nil)}
}

func (e rowIndependent) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return e, nil
}

// allowRowIndependent corrects the ONLY_FULL_GROUP_BY check, which takes a variable or a function without
// arguments for an ungrouped column, and so refuses DATEDIFF(CURDATE(), MAX(visited_on)).
func allowRowIndependent(validate analyzer.RuleFunc) analyzer.RuleFunc {
	return validateAfterRewrite(validate, markRowIndependent)
}

// validateAfterRewrite accepts a plan that passes validate as it is, or in a copy with rewritten expressions.
func validateAfterRewrite(validate analyzer.RuleFunc, rewrite transform.ExprFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if _, _, err := validate(ctx, a, root, scope, selector, flags); err == nil {
			return root, transform.SameTree, nil
		}
		marked, _, err := transform.NodeExprsWithOpaque(ctx, root, rewrite)
		if err == nil {
			_, _, err = validate(ctx, a, marked, scope, selector, flags)
		}
		return root, transform.SameTree, err
	}
}

func markRowIndependent(_ *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch candidate.(type) {
	case sql.FunctionExpression, *expression.UserVar, *expression.SystemVar, *expression.ProcedureParam:
		if _, isAggregate := candidate.(sql.WindowAdaptableExpression); !isAggregate && len(candidate.Children()) == 0 {
			return rowIndependent{candidate}, transform.NewTree, nil
		}
	}
	return candidate, transform.SameTree, nil
}
