package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// unguardLeakproofConditions takes the leakproof conjuncts of a write through a view out of each operator.GuardedCondition, so that
// indexes and joins can use them.
func unguardLeakproofConditions(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	switch root.(type) {
	case *plan.Update, *plan.DeleteFrom:
		return transform.NodeExprs(ctx, root, splitGuardedCondition)
	default:
		return root, transform.SameTree, nil
	}
}

func splitGuardedCondition(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	guarded, isGuarded := candidate.(*operator.GuardedCondition)
	if !isGuarded {
		return candidate, transform.SameTree, nil
	}
	var conjuncts, remaining []sql.Expression
	guardCount := len(guarded.Conditions) - 1
	for _, conjunct := range expression.SplitConjunction(ctx, alignFilter(ctx, guarded.Conditions[guardCount])) {
		if conjunct = typing.AlignCondition(ctx, conjunct); isLeakproof(ctx, conjunct, sql.ColSet{}) && readsInput(conjunct) {
			conjuncts = append(conjuncts, conjunct)
		} else {
			remaining = append(remaining, conjunct)
		}
	}
	if len(conjuncts) == 0 {
		return candidate, transform.SameTree, nil
	} else if len(remaining) > 0 { // otherwise the statement's own copy of the view's conditions suffices
		conjuncts = append(conjuncts, &operator.GuardedCondition{Conditions: append(slices.Clone(guarded.Conditions[:guardCount]), expression.JoinAnd(remaining...))})
	}
	return expression.JoinAnd(conjuncts...), transform.NewTree, nil
}
