package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/hooks"
	"meshdb/internal/sql/operator"
)

// addLimits makes planning end when its statement is cancelled, puts subqueries under the memory budget, and
// lifts the limits of go-mysql-server that are below meshdb's.
func addLimits(created *analyzer.Analyzer) {
	hooks.WrapRules(created, allowDeepNesting, "resolveSubqueries", "finalizeSubqueries")
	hooks.WrapRules(created, chargeSubqueries, "finalizeSubqueries")
	hooks.WrapRules(created, allowLongNames, "validateCreateTable", "validateAlterTable", analyzer.ResolveAlterColumnId.String())
	hooks.WrapRules(created, stopIfCancelled)
}

func stopIfCancelled(apply analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if err := ctx.Err(); err != nil {
			return root, transform.SameTree, err
		}
		return apply(ctx, a, root, scope, selector, flags)
	}
}

// allowDeepNesting repeats a rule that the analyzer has refused at its 101st nested scope, counting from below zero.
func allowDeepNesting(apply analyzer.RuleFunc) analyzer.RuleFunc {
	const addedDepth = 900
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		analyzed, identity, err := apply(ctx, a, root, scope, selector, flags)
		if scope != nil || !analyzer.ErrMaxAnalysisIters.Is(err) {
			return analyzed, identity, err
		}
		return apply(ctx, a, root, hooks.NewScopeAtDepth(-addedDepth), selector, flags)
	}
}

func chargeSubqueries(finalize analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		finalized, identity, err := finalize(ctx, a, root, scope, selector, flags)
		if err != nil || identity == transform.SameTree {
			return finalized, identity, err
		}
		var setBuilder transform.ExprFunc
		setBuilder = func(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			subquery, isSubquery := candidate.(*plan.Subquery)
			if !isSubquery {
				return candidate, transform.SameTree, nil
			}
			query, _, err := transform.NodeExprsWithOpaque(ctx, subquery.Query, setBuilder)
			builder := &operator.SubqueryBuilder{NodeExecBuilder: a.ExecBuilder}
			return subquery.WithQuery(query).WithExecBuilder(builder), transform.NewTree, err
		}
		finalized, _, err = transform.NodeExprsWithOpaque(ctx, finalized, setBuilder)
		return finalized, transform.NewTree, err
	}
}
