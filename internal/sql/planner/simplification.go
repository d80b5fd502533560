package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
)

// protectConditions prepares conditions for the rule that rewrites LIKE and evaluates constants, which runs before
// alignOperands.
func protectConditions(simplify analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		protected, protectedIdentity, err := filterProtector{}.protectFilters(ctx, root)
		if err != nil {
			return nil, protectedIdentity, err
		}
		if _, isUpdate := root.(*plan.Update); isUpdate {
			protectedIdentity = transform.NewTree
			protected, err = protectFalseJoins(ctx, protected, func(filter *plan.Filter) bool {
				simplified, _, err := simplify(ctx, a, filter, scope, selector, flags)
				return err == nil && isEmptyTable(simplified)
			})
			if err != nil {
				return nil, protectedIdentity, err
			}
		}
		simplified, identity, err := simplify(ctx, a, protected, scope, selector, flags)
		return simplified, identity && protectedIdentity, err
	}
}

// protectFalseJoins replaces the condition of a left or inner join for which isFalse holds by one that is false and not constant. The rule
// would substitute a table without column IDs, in place of whose columns an UPDATE reads those of its target.
func protectFalseJoins(ctx *sql.Context, root sql.Node, isFalse func(*plan.Filter) bool) (sql.Node, error) {
	protected, _, err := transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		join, isJoin := node.(*plan.JoinNode)
		if !isJoin || join.Op != plan.JoinTypeLeftOuter && join.Op != plan.JoinTypeInner || join.Filter == nil ||
			!isFalse(plan.NewFilter(ctx, join.Filter, join.Right())) {
			return node, transform.SameTree, nil
		}
		column := findFirstColumn(ctx, join.Right())
		return join.WithFilter(expression.NewAnd(expression.NewIsNull(column), expression.NewNot(expression.NewIsNull(column)))), transform.NewTree, nil
	})
	return protected, err
}

// filterProtector knows whether a condition can read a derived table, whose column types alignOperands has yet to correct.
type filterProtector struct{ hasDerivedTable bool }

// protectFilters changes only the nodes that the rule does.
func (p filterProtector) protectFilters(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	p.hasDerivedTable = p.hasDerivedTable || containsNode(root, isDerivedTable)
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if marked := markLateralCondition(ctx, node); marked != nil {
			marked, _, err := transform.OneNodeExpressions(ctx, marked, p.protectExpression)
			return marked, transform.NewTree, err
		}
		switch node.(type) {
		case *plan.Filter, *plan.JoinNode:
			return transform.OneNodeExpressions(ctx, node, p.protectExpression)
		default:
			return node, transform.SameTree, nil
		}
	})
}

func (p filterProtector) protectExpression(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if _, isDeferred := candidate.(*deferredRandomCall); !isDeferred && isRandomCall(ctx, candidate) {
		return &deferredRandomCall{candidate}, transform.NewTree, nil
	}
	switch candidate := candidate.(type) {
	case *plan.Subquery:
		if !candidate.Volatile() && hasRandomValue(ctx, candidate.Query) { // BETWEEN must not repeat it
			protected, _, err := rewriteSubquery(ctx, candidate.WithVolatile(), p.protectFilters)
			return protected, transform.NewTree, err
		}
		return rewriteSubquery(ctx, candidate, p.protectFilters)
	case *expression.Like:
		if protected := protectPattern(ctx, candidate); protected != nil {
			if !readsInput(protected) {
				protected = typing.MakeCancellable(protected)
			}
			return protected, transform.NewTree, nil
		}
	}
	if folded := typing.FoldDecimalOperands(ctx, candidate); folded != nil {
		protected, _, err := p.protectExpression(ctx, folded)
		return protected, transform.NewTree, err
	}
	if _, isRange := candidate.(*expression.Between); isRange && p.hasDerivedTable && readsInput(candidate) {
		return &deferredRange{candidate}, transform.NewTree, nil
	} else if !isRange && readsInput(candidate) {
		return candidate, transform.SameTree, nil
	}
	if err := typing.CheckBitOperands(ctx, candidate); err != nil {
		return nil, transform.SameTree, err
	}
	aligned, identity, err := typing.Align(ctx, candidate)
	if marked := typing.MarkComputedBinary(ctx, aligned); marked != nil {
		return marked, transform.NewTree, err
	} else if cancellable := typing.MakeCancellable(aligned); !typing.IsIdentical(cancellable, aligned) {
		return cancellable, transform.NewTree, err
	}
	return aligned, identity, err
}

// deferredRange hides a BETWEEN from simplification until alignOperands knows the types of the computed columns that it reads.
type deferredRange struct{ sql.Expression }

func (r *deferredRange) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	test, err := r.Expression.WithChildren(ctx, children...)
	return &deferredRange{test}, err
}

// readsInput reports whether candidate depends on a row or a parameter.
func readsInput(candidate sql.Expression) bool {
	switch candidate.(type) {
	case *expression.GetField, *expression.BindVar, *plan.Subquery:
		return true
	default:
		return slices.ContainsFunc(candidate.Children(), readsInput)
	}
}
