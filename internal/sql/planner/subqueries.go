package planner

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/binder"
)

// extendToInSubqueries also applies rule to the subqueries of IN and =. go-mysql-server turns those into joins, and
// the tests nested in them as well, before it analyzes any of them.
func extendToInSubqueries(rule analyzer.RuleFunc) (extended analyzer.RuleFunc) {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !flags.SubqueryIsSet() {
			return root, transform.SameTree, nil
		}
		root, nestedIdentity, err := transform.NodeExprs(ctx, root,
			func(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				_, isTest := original.(*plan.InSubquery)
				_, isEquality := original.(*expression.Equals)
				subquery := getTestedSubquery(original)
				if !isTest && !isEquality || subquery == nil || !isConstantSubquery(subquery) {
					return original, transform.SameTree, nil
				}
				query, identity, err := extended(ctx, a, subquery.Query, scope, selector, flags)
				if err != nil || identity == transform.SameTree {
					return original, transform.SameTree, err
				}
				rewritten, err := original.WithChildren(ctx, original.Children()[0], subquery.WithQuery(query))
				return rewritten, identity, err
			})
		if err != nil {
			return nil, nestedIdentity, err
		}
		root, identity, err := rule(ctx, a, root, scope, selector, flags)
		return root, identity && nestedIdentity, err
	}
}

// preventUnnesting hides the conditions on subqueries that are faster, or only correct, if they do not become joins.
func preventUnnesting(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, scope *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return rewriteConjuncts(ctx, root, func(filter *plan.Filter, condition sql.Expression) sql.Expression {
		if wrapped := wrapSummary(ctx, condition, filter, scope); wrapped != nil {
			return wrapped
		}
		if isComputedKey(condition, filter.Child) && scope.IsEmpty() || summarizesRows(getTestedSubquery(condition)) ||
			isLimitedList(condition) || isProbeOfFewRows(ctx, condition, filter) || hasEmptyPart(ctx, getTestedSubquery(condition)) ||
			isCorrelatedInside(ctx, getTestedSubquery(condition)) || hasComputedResult(ctx, getTestedSubquery(condition)) ||
			breaksJoinPlanning(getTestedSubquery(condition), filter.Child) || hasCorrelatedKey(ctx, condition) {
			return &typing.OpaqueCondition{Expression: condition}
		}
		if !comparesWithScalarSubquery(condition) {
			return nil
		}
		// A join accepts any row of a subquery that has several, which must be an error. For an equality it
		// is kept as well, because it can use an index.
		if _, isEquality := condition.(*expression.Equals); isEquality {
			return expression.NewAnd(condition, &typing.OpaqueCondition{Expression: condition})
		}
		return &typing.OpaqueCondition{Expression: condition}
	})
}

// breaksJoinPlanning reports whether subquery, which can be nil, must not be joined to input. Planning fails if input has an
// empty table.
func breaksJoinPlanning(subquery *plan.Subquery, input sql.Node) bool {
	return subquery != nil && containsNode(input, plan.IsEmptyTable)
}

// hasCorrelatedKey recognizes an equality with an expression of a correlated subquery, such as its conversion. The join
// planner would take that for a constant, and so for a key of a lookup in the table that it reads.
func hasCorrelatedKey(ctx *sql.Context, condition sql.Expression) bool {
	_, isEquality := condition.(*expression.Equals)
	return isEquality && slices.ContainsFunc(condition.Children(), func(operand sql.Expression) bool {
		return transform.InspectExpr(ctx, expression.Tuple(operand.Children()), func(_ *sql.Context, part sql.Expression) bool {
			subquery, isSubquery := part.(*plan.Subquery)
			return isSubquery && !subquery.Correlated().Empty()
		})
	})
}

// isComputedKey recognizes "column = (subquery)" on one table, which indexComputedKeys serves.
func isComputedKey(condition sql.Expression, input sql.Node) bool {
	equality, isEquality := condition.(*expression.Equals)
	return isEquality && getScannedTable(input) != nil && isConstantSubquery(equality.Right())
}

// getTestedSubquery returns the subquery of a condition that go-mysql-server would turn into a join, or nil.
func getTestedSubquery(condition sql.Expression) (subquery *plan.Subquery) {
	if negation, isNegation := condition.(*expression.Not); isNegation {
		condition = negation.Child
	}
	switch condition := condition.(type) {
	case *plan.ExistsSubquery:
		subquery = condition.Query
	case *plan.InSubquery:
		subquery, _ = condition.RightChild.(*plan.Subquery)
	case expression.Comparer:
		subquery, _ = condition.Right().(*plan.Subquery)
	}
	return subquery
}

// summarizesRows reports whether subquery, which can be nil, has an aggregate, window or OFFSET. With those, the join
// planner gives up: it uses no index, and runs the subquery for each row. For EXISTS it drops the aggregate, and so the
// row that an aggregate has even without input.
func summarizesRows(subquery *plan.Subquery) bool {
	return subquery != nil && containsNode(subquery.Query, func(node sql.Node) bool {
		switch node.(type) {
		case *plan.GroupBy, *plan.Window, *plan.Offset:
			return true
		default:
			return false
		}
	})
}

// removeListOrders removes the ORDER BY of each IN (subquery) without LIMIT. The join planner would keep it between an index and a
// merge join that needs the order of that index.
func removeListOrders(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.NodeExprs(ctx, root, func(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if test, isTest := original.(*plan.InSubquery); isTest && getTestedSubquery(test) != nil {
			if unordered := removeSort(ctx, getTestedSubquery(test).Query); unordered != nil {
				return plan.NewInSubquery(ctx, test.LeftChild, getTestedSubquery(test).WithQuery(unordered)), transform.NewTree, nil
			}
		}
		return original, transform.SameTree, nil
	})
}

// removeSort returns nil unless query has an ORDER BY and no LIMIT.
func removeSort(ctx *sql.Context, query sql.Node) sql.Node {
	switch query := query.(type) {
	case *plan.Sort:
		return query.Child
	case *plan.Project, *plan.Distinct:
		return replaceFirstChild(ctx, query, removeSort(ctx, query.Children()[0]))
	default:
		return nil
	}
}

// isLimitedList recognizes [NOT] IN (subquery) with LIMIT, whose order and limit the join planner would apply to the rows of an index,
// or to each lookup.
func isLimitedList(condition sql.Expression) bool {
	if negation, isNegation := condition.(*expression.Not); isNegation {
		condition = negation.Child
	}
	_, isList := condition.(*plan.InSubquery)
	subquery := getTestedSubquery(condition)
	return isList && subquery != nil && isLimit(subquery.Query)
}

// hasEmptyPart reports whether subquery, which can be nil, has a table or a LIMIT that can allow no rows. As a join, EXISTS
// drops the limit, and is false even if the table is the right side of a left join.
func hasEmptyPart(ctx *sql.Context, subquery *plan.Subquery) bool {
	return subquery != nil && containsNode(subquery.Query, func(node sql.Node) bool {
		if limit, isLimit := node.(*plan.Limit); isLimit {
			rowCount, _ := getRowCount(ctx, limit.Limit)
			return rowCount == 0
		}
		_, isEmpty := node.(*plan.EmptyTable)
		return isEmpty
	})
}

// comparesWithScalarSubquery recognizes "operand < (subquery)" for any operator, if the subquery is constant.
func comparesWithScalarSubquery(condition sql.Expression) bool {
	if negation, isNegation := condition.(*expression.Not); isNegation {
		condition = negation.Child
	}
	_, isList := condition.(*plan.InSubquery)
	comparison, isComparison := condition.(expression.Comparer)
	return isComparison && !isList && isConstantSubquery(comparison.Right())
}

// wrapSummary returns "column IN (SELECT * FROM (query))" for "column IN (query)", if query summarizes or limits rows and an index
// has column. The join planner accepts a derived table, and can look its rows up. It returns nil for another condition.
func wrapSummary(ctx *sql.Context, condition sql.Expression, filter *plan.Filter, scope *plan.Scope) sql.Expression {
	test, isTest := condition.(*plan.InSubquery)
	if !isTest || !scope.IsEmpty() || !isConstantSubquery(test.RightChild) || !summarizesRows(getTestedSubquery(test)) && !isLimitedList(test) {
		return nil
	}
	subquery := getTestedSubquery(test)
	operand, isField := test.LeftChild.(*expression.GetField)
	columns := subquery.Query.Schema(ctx)
	if !isField || len(columns) != 1 || !haveSameOrder(columns[0].Type, operand.Type(ctx)) || findColumnIndex(ctx, filter.Child, operand) == nil {
		return nil
	}
	tables := listTables(subquery.Query)
	if len(tables) == 0 || tables[0] == 0 { // no FROM clause
		return nil
	}
	id := firstUnboundID + int(tables[0]) // no two subqueries share a table's ID
	name := fmt.Sprint("summary_", id)
	derived := plan.NewSubqueryAlias(name, "", subquery.Query).WithId(sql.TableId(id)).WithColumns(sql.NewColSet(sql.ColumnId(id)))
	column := expression.NewGetFieldWithTable(id, id, columns[0].Type, "", name, columns[0].Name, true)
	return plan.NewInSubquery(ctx, operand, subquery.WithQuery(plan.NewProject(ctx, []sql.Expression{column}, derived)))
}

// firstUnboundID is above the ID of each table and column of a statement of any practical size.
const firstUnboundID = 1 << 15

// isCorrelatedInside reports whether subquery, which can be nil, is correlated in any way but by its own WHERE. A join
// would take only that as its condition, and its planning can loop without one. The analyzer moves parts of WHERE into
// derived tables.
func isCorrelatedInside(ctx *sql.Context, subquery *plan.Subquery) bool {
	if subquery == nil || subquery.Correlated().Empty() {
		return false
	}
	hasCondition := false
	return containsNode(subquery.Query, func(node sql.Node) bool {
		holder, ok := node.(sql.Expressioner)
		isCorrelated := ok && slices.ContainsFunc(binder.ListColumns(ctx, expression.Tuple(holder.Expressions())), func(column *expression.GetField) bool {
			return subquery.Correlated().Contains(column.Id())
		})
		_, isFilter := node.(*plan.Filter)
		hasCondition = hasCondition || isCorrelated && isFilter
		return isCorrelated && !isFilter || sql.IsOpaque(node)
	}) || !hasCondition
}

// cacheExistenceTest makes an uncorrelated EXISTS a scalar subquery, which runs once, and returns nil for any other.
// go-mysql-server would run it for each row, or make it a join whose planning can loop forever.
func cacheExistenceTest(ctx *sql.Context, test *plan.ExistsSubquery) sql.Expression {
	if !test.Query.Correlated().Empty() {
		return nil
	}
	one := expression.NewLiteral(int64(1), types.Int64)
	return expression.NewNot(expression.NewIsNull(test.Query.WithQuery(plan.NewProject(ctx, []sql.Expression{one}, plan.NewLimit(one, test.Query.Query)))))
}

// hasComputedResult reports whether subquery, which can be nil, is uncorrelated and selects anything but columns. The
// condition of a join would compute that again, from columns that the subquery does not return.
func hasComputedResult(ctx *sql.Context, subquery *plan.Subquery) bool {
	if subquery == nil || !subquery.Correlated().Empty() {
		return false
	}
	query := subquery.Query
	if limit, ok := query.(*plan.Limit); ok {
		query = limit.Child
	}
	return slices.ContainsFunc(listOutputs(ctx, query), func(output sql.Expression) bool { return getProjectedColumn(output) == nil })
}
