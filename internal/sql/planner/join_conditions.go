package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
)

// This file checks that the plan of a join evaluates each of its conditions. go-mysql-server joins two inputs as soon as one
// condition allows that, even a derived one, and omits the other conditions of these inputs that its reordering rules refuse.

// keepJoinConditions adds the omitted conditions to the plan of orderJoins as a filter. If one of them cannot be evaluated
// after all joins, it plans again without the search for an order, so that each join keeps its conditions.
func keepJoinConditions(orderJoins analyzer.RuleFunc) analyzer.RuleFunc {
	searchOrder, keepOrder := orderLargeJoins(orderJoins, maxSearchedTableCount), orderLargeJoins(orderJoins, 0)
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		planned, identity, err := searchOrder(ctx, a, root, scope, selector, flags)
		if err != nil || !containsNode(root, isJoin) {
			return planned, identity, err
		} else if restored := restoreConditions(ctx, root, planned); restored != nil {
			return restored, identity, nil
		}
		return keepOrder(ctx, a, root, scope, selector, flags)
	}
}

// restoreConditions returns planned with the conditions of original that it omits, or nil if a filter cannot replace one.
func restoreConditions(ctx *sql.Context, original, planned sql.Node) sql.Node {
	if sql.IsOpaque(original) || !containsNode(original, isJoin) {
		return planned
	} else if !isJoin(original) { // the two trees differ only from their first join down
		children := slices.Clone(planned.Children())
		for i, child := range original.Children() {
			if children[i] = restoreConditions(ctx, child, children[i]); children[i] == nil {
				return nil
			}
		}
		restored, _ := planned.WithChildren(ctx, children...) // fails only on a wrong count
		return restored
	}
	var omitted []sql.Expression
	evaluated := listConditions(ctx, planned, true)
	for _, condition := range listConditions(ctx, original, true) {
		if slices.ContainsFunc(evaluated, func(other placedCondition) bool { return other.evaluates(condition) }) {
			continue
		} else if !condition.filtersResult {
			return nil
		}
		omitted = append(omitted, condition.expression)
	}
	if len(omitted) == 0 {
		return planned
	}
	return plan.NewFilter(ctx, &typing.OpaqueCondition{Expression: expression.JoinAnd(omitted...)}, planned)
}

// placedCondition is a conjunct of a join or of a filter between joins, or else the index lookup of a join.
type placedCondition struct {
	expression sql.Expression
	lookup     *plan.IndexedTableAccess
	// isOuter is true for the condition of a left join.
	isOuter bool
	// filtersResult is true if a filter above all joins has the same effect as the condition.
	filtersResult bool
}

// listConditions returns the conditions in a tree of joins. filtersResult is that of a filter directly above node.
func listConditions(ctx *sql.Context, node sql.Node, filtersResult bool) (conditions []placedCondition) {
	if _, isTable := node.(plan.TableIdNode); isTable {
		return nil
	}
	addConjuncts := func(conjunction sql.Expression, template placedCondition) {
		for _, template.expression = range expression.SplitConjunction(ctx, conjunction) {
			conditions = append(conditions, template)
		}
	}
	switch node := node.(type) {
	case *plan.JoinNode:
		isOuter := node.Op.IsLeftOuter()
		addConjuncts(node.Filter, placedCondition{isOuter: isOuter, filtersResult: filtersResult && isInnerJoin(node)})
		if node.Op.IsLookup() {
			conditions = append(conditions, placedCondition{lookup: findLookup(node.Right()), isOuter: isOuter})
		}
		return slices.Concat(conditions,
			listConditions(ctx, node.Left(), filtersResult && (isInnerJoin(node) || isOuter || node.Op.IsPartial())),
			listConditions(ctx, node.Right(), filtersResult && isInnerJoin(node)))
	case *plan.Filter:
		if len(listJoinedTables(node)) > 1 { // the filter of one table stays with it in each order
			addConjuncts(node.Expression, placedCondition{filtersResult: filtersResult})
		}
	default:
		filtersResult = false
	}
	for _, child := range node.Children() {
		conditions = append(conditions, listConditions(ctx, child, filtersResult)...)
	}
	return conditions
}

func findLookup(input sql.Node) (lookup *plan.IndexedTableAccess) {
	containsNode(input, func(node sql.Node) bool {
		lookup, _ = node.(*plan.IndexedTableAccess)
		return lookup != nil
	})
	return lookup
}

// evaluates reports whether c, a condition of a plan, is the form that the planner has given to original.
func (c placedCondition) evaluates(original placedCondition) bool {
	if original.isOuter && !c.isOuter {
		return false
	} else if typing.IsIdentical(c.expression, original.expression) {
		return true
	}
	switch original.expression.(type) {
	case *expression.Equals, *expression.NullSafeEquals:
		operands := original.expression.Children()
		return c.equates(operands[0], operands[1]) || c.equates(operands[1], operands[0])
	}
	return false
}

// equates reports whether c looks column up by key, or compares the two in a merge join, which swaps and combines equalities.
func (c placedCondition) equates(column, key sql.Expression) bool {
	if field, isField := column.(*expression.GetField); isField && c.lookup != nil {
		index := c.lookup.Index()
		for i, lookupKey := range c.lookup.Expressions() {
			if typing.IsIdentical(lookupKey, key) && field.TableId() == c.lookup.Id() &&
				strings.EqualFold(index.Expressions()[i], index.Table()+"."+field.Name()) {
				return true
			}
		}
	} else if equality, isEquality := c.expression.(*expression.Equals); isEquality {
		columns, keys := listTupleElements(equality.Left()), listTupleElements(equality.Right())
		for i := range min(len(columns), len(keys)) {
			if typing.IsIdentical(columns[i], column) && typing.IsIdentical(keys[i], key) {
				return true
			}
		}
	}
	return false
}

func listTupleElements(operand sql.Expression) []sql.Expression {
	if tuple, isTuple := operand.(expression.Tuple); isTuple {
		return tuple
	}
	return []sql.Expression{operand}
}
