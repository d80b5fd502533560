package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/operator"
)

// protectJoins prepares joins for the rule that reorders them, so that each order returns the same rows.
func protectJoins(reorder analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		protected, protectedIdentity, err := transform.NodeWithCtx(ctx, root, nil, protectJoin)
		if err != nil {
			return nil, protectedIdentity, err
		}
		reordered, identity, err := reorder(ctx, a, protected, scope, selector, flags)
		if err != nil || identity == transform.SameTree {
			return reordered, protectedIdentity, err
		}
		reordered, _, err = transform.Node(ctx, reordered, replaceHashKeys)
		return reordered, transform.NewTree, err
	}
}

func protectJoin(ctx *sql.Context, position transform.Context) (sql.Node, transform.TreeIdentity, error) {
	join, ok := position.Node.(*plan.JoinNode)
	if !ok {
		return position.Node, transform.SameTree, nil
	} else if err := checkJoinedTables(ctx, join); err != nil {
		return nil, transform.SameTree, err
	}
	join = exposeSubqueryColumns(ctx, collateSubqueryEqualities(ctx, join))
	var result sql.Node = join
	conditions := expression.SplitConjunction(ctx, join.Filter)
	if join.Op.IsSemi() && hideRepeatingConditions(ctx, conditions) || join.Op.IsAnti() && hideTransitiveEqualities(ctx, join, conditions) {
		result = join.WithFilter(expression.JoinAnd(conditions...))
	}
	return result, transform.TreeIdentity(result == position.Node), nil
}

// collateSubqueryEqualities aligns the equalities that the analyzer has made of IN (subquery).
func collateSubqueryEqualities(ctx *sql.Context, join *plan.JoinNode) *plan.JoinNode {
	if !join.Op.IsSemi() && !join.Op.IsAnti() {
		return join
	}
	conditions := expression.SplitConjunction(ctx, join.Filter)
	for i, condition := range conditions {
		if equality, ok := condition.(*expression.Equals); ok {
			if conditions[i] = typing.CollateComparison(ctx, equality); conditions[i] != condition {
				join = join.WithFilter(expression.JoinAnd(conditions...))
			}
		}
	}
	return join
}

// hideRepeatingConditions hides the conditions of a semi join that two distinct right rows can satisfy. The
// planner would turn it into an inner join with the distinct right rows, and so repeat the left row.
func hideRepeatingConditions(ctx *sql.Context, conditions []sql.Expression) (isChanged bool) {
	isPlain := func(operand sql.Expression) bool {
		return !transform.InspectExpr(ctx, operand, func(_ *sql.Context, inspected sql.Expression) bool {
			_, isArithmetic := inspected.(*expression.Arithmetic)
			return isArithmetic
		})
	}
	for i, condition := range conditions {
		switch condition := condition.(type) {
		case *typing.OpaqueCondition:
			continue
		case *expression.Equals:
			leftType, rightType := condition.Left().Type(ctx), condition.Right().Type(ctx)
			if isPlain(condition) && (leftType.Equals(rightType) || typing.GetCommonType(leftType, rightType) != nil) {
				continue
			}
		}
		conditions[i], isChanged = &typing.OpaqueCondition{Expression: condition}, true
	}
	return isChanged
}

// hideTransitiveEqualities hides the conditions of an anti join that can imply that two of its left columns are equal. The
// planner would assume that equality for the join's rows, although they are those without a match.
func hideTransitiveEqualities(ctx *sql.Context, join *plan.JoinNode, conditions []sql.Expression) (isChanged bool) {
	leftTables, hasRightEquality := listTables(join.Left()), false
	VisitPlan(ctx, join.Right(), func(sql.Node) {}, func(_ sql.Node, part sql.Expression) {
		_, _, isEquality := getEqualColumns(part)
		hasRightEquality = hasRightEquality || isEquality
	})
	var rightColumns sql.ColSet
	for i, condition := range conditions {
		left, right, isEquality := getEqualColumns(condition)
		if !isEquality {
			continue
		} else if slices.Contains(leftTables, right.TableId()) {
			left, right = right, left
		}
		joinsBothSides := slices.Contains(leftTables, left.TableId()) && !slices.Contains(leftTables, right.TableId())
		if !joinsBothSides || rightColumns.Contains(right.Id()) || hasRightEquality && !rightColumns.Empty() {
			conditions[i], isChanged = &typing.OpaqueCondition{Expression: condition}, true
		} else {
			rightColumns.Add(right.Id())
		}
	}
	return isChanged
}

// getEqualColumns returns the operands of an equality of two columns.
func getEqualColumns(condition sql.Expression) (left, right *expression.GetField, ok bool) {
	switch condition.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		left, _ = condition.Children()[0].(*expression.GetField)
		right, _ = condition.Children()[1].(*expression.GetField)
	}
	return left, right, left != nil && right != nil
}

// replaceHashKeys gives a hash join keys that are equal whenever its condition holds. go-mysql-server's key of
// several columns ignores their collations and converts nothing.
func replaceHashKeys(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	lookup, ok := node.(*plan.HashLookup)
	if !ok {
		return node, transform.SameTree, nil
	}
	entries, areEntriesOriginal := lookup.RightEntryKey.(expression.Tuple)
	probes, areProbesOriginal := lookup.LeftProbeKey.(expression.Tuple)
	if !areEntriesOriginal || !areProbesOriginal || len(entries) == 0 {
		return node, transform.SameTree, nil
	}
	entryKey, probeKey := &operator.HashKey{}, &operator.HashKey{}
	for i, entry := range entries {
		entryType, probeType := entry.Type(ctx), probes[i].Type(ctx)
		common := typing.GetCommonType(entryType, probeType)
		probe := probes[i]
		switch {
		case types.IsTuple(entryType), common == nil && !entryType.Equals(probeType):
			if len(entries) == 1 && !typing.IsLiteral(entry) && !typing.IsLiteral(probe) {
				return node, transform.SameTree, nil // the key of one column is converted
			}
			continue // the join still checks its whole condition
		case common == nil, types.IsInteger(entryType) && types.IsInteger(probeType): // their keys are equal already
		default:
			entry, probe = &typing.Conversion{Expression: entry, Target: common}, &typing.Conversion{Expression: probe, Target: common}
		}
		entryKey.Tuple, probeKey.Tuple = append(entryKey.Tuple, entry), append(probeKey.Tuple, probe)
	}
	return plan.NewHashLookup(ctx, lookup.Child, entryKey, probeKey, lookup.JoinType), transform.NewTree, nil
}

// dependentCondition is a condition with a correlated subquery, followed by the columns that the subquery reads.
type dependentCondition struct {
	sql.Expression
	columns []sql.Expression
}

func (c *dependentCondition) Children() []sql.Expression {
	return append([]sql.Expression{c.Expression}, c.columns...)
}

func (*dependentCondition) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &dependentCondition{children[0], children[1:]}, nil
}

// exposeSubqueryColumns shows the join planner which tables the subqueries in the condition of join need. It would
// evaluate one before those are joined.
func exposeSubqueryColumns(ctx *sql.Context, join *plan.JoinNode) *plan.JoinNode {
	conditions := expression.SplitConjunction(ctx, join.Filter)
	for i, condition := range conditions {
		if _, isExposed := condition.(*dependentCondition); isExposed || !hasSubquery(ctx, condition) {
			continue
		}
		exposed := &dependentCondition{Expression: condition}
		for _, column := range binder.ListColumns(ctx, condition) {
			exposed.columns = append(exposed.columns, column)
		}
		conditions[i] = exposed
		join = join.WithFilter(expression.JoinAnd(conditions...))
	}
	return join
}
