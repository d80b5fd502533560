package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sql/backend"
)

// probeCost is the cost of running a correlated subquery once.
const probeCost = 40

// probeSubqueries turns IN (subquery) into a correlated EXISTS where an index finds few rows to test and another finds
// their matches. Otherwise the whole subquery is computed if it has a join, or if the test cannot become a join, as
// under OR or in a NOT IN that can meet NULL.
func probeSubqueries(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return rewriteFilters(ctx, root, func(filter *plan.Filter) (sql.Node, transform.TreeIdentity, error) {
		if !hasSubquery(ctx, filter.Expression) {
			return filter, transform.SameTree, nil
		}
		outerIndex := findFilterIndex(ctx, filter, isConstantKey)
		if outerIndex == nil {
			return filter, transform.SameTree, nil
		}
		conditions := expression.SplitConjunction(ctx, filter.Expression)
		return transform.OneNodeExpressions(ctx, filter, func(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if test, isTest := original.(*plan.InSubquery); isTest {
				probe, canProbe := newSubqueryProbe(ctx, test, filter.Child)
				becomesLookup := canProbe && !containsNode(probe.input, isJoin) && slices.Contains(conditions, original)
				if canProbe && !becomesLookup && outerIndex.EstimateRowCount(ctx, 1)*probeCost < probe.index.EstimateRowCount(ctx, 0) {
					return probe.buildTest(ctx, canBeNull(ctx, probe.operand, filter.Child)), transform.NewTree, nil
				}
			}
			return original, transform.SameTree, nil
		})
	})
}

// subqueryProbe is "operand IN (SELECT column FROM input WHERE condition)", where index starts with column.
type subqueryProbe struct {
	subquery        *plan.Subquery
	operand, column *expression.GetField
	input           sql.Node
	condition       sql.Expression // nil if there is none
	index           *backend.Index
}

// newSubqueryProbe returns false if test, which filters outerInput, has another form.
func newSubqueryProbe(ctx *sql.Context, test *plan.InSubquery, outerInput sql.Node) (probe subqueryProbe, ok bool) {
	probe.subquery, _ = test.RightChild.(*plan.Subquery)
	probe.operand, _ = test.LeftChild.(*expression.GetField)
	if probe.operand == nil || !isConstantSubquery(test.RightChild) || !slices.Contains(listTables(outerInput), probe.operand.TableId()) {
		return probe, false
	}
	projection, ok := probe.subquery.Query.(*plan.Project)
	if !ok || len(projection.Projections) != 1 {
		return probe, false
	}
	probe.column, _ = projection.Projections[0].(*expression.GetField)
	if probe.input = projection.Child; probe.column == nil || !haveSameOrder(probe.column.Type(ctx), probe.operand.Type(ctx)) {
		return probe, false
	}
	if filter, isFiltered := probe.input.(*plan.Filter); isFiltered {
		probe.input, probe.condition = filter.Child, filter.Expression
	}
	probe.index = findColumnIndex(ctx, probe.input, probe.column)
	// Later rules find a column's table by its name.
	isAmbiguous := containsNode(probe.input, func(node sql.Node) bool {
		table, isTable := node.(plan.TableIdNode)
		return isTable && strings.EqualFold(table.Name(), probe.operand.Table())
	})
	return probe, probe.index != nil && !isAmbiguous
}

// buildTest returns an expression with the value of the IN test, which is NULL if a NULL leaves the answer unknown.
func (p subqueryProbe) buildTest(ctx *sql.Context, isOperandNullable bool) sql.Expression {
	newExists := func(condition sql.Expression, correlated sql.ColSet) sql.Expression {
		rows := p.input
		if condition = expression.JoinAnd(condition, p.condition); condition != nil {
			rows = plan.NewFilter(ctx, condition, rows)
		}
		query := plan.NewProject(ctx, []sql.Expression{p.column}, rows)
		return plan.NewExistsSubquery(p.subquery.WithQuery(query).WithCorrelated(correlated))
	}
	var isUnknown sql.Expression
	if isOperandNullable {
		isUnknown = expression.NewAnd(expression.NewIsNull(p.operand), newExists(nil, sql.ColSet{}))
	}
	if canBeNull(ctx, p.column, p.input) {
		isUnknown = expression.JoinOr(isUnknown, newExists(expression.NewIsNull(p.column), sql.ColSet{}))
	}
	isFound := newExists(expression.NewEquals(p.column, p.operand), sql.NewColSet(p.operand.Id()))
	if isUnknown == nil {
		return isFound
	}
	return expression.NewOr(isFound, expression.NewAnd(isUnknown, expression.NewLiteral(nil, types.Null)))
}

// isProbeOfFewRows recognizes EXISTS over a join, where an index finds both the rows of filter and their rows in the
// subquery. As the right side of a semi join, the subquery's join would be computed whole.
func isProbeOfFewRows(ctx *sql.Context, condition sql.Expression, filter *plan.Filter) bool {
	subquery := getTestedSubquery(condition)
	if subquery == nil || subquery.Correlated().Empty() || !containsNode(subquery.Query, isJoin) {
		return false
	}
	isOuterField := func(key sql.Expression) bool {
		field, isField := key.(*expression.GetField)
		return isField && subquery.Correlated().Contains(field.Id())
	}
	return findFilterIndex(ctx, filter, isConstantKey) != nil && containsNode(subquery.Query, func(node sql.Node) bool {
		inner, isFilter := node.(*plan.Filter)
		return isFilter && findFilterIndex(ctx, inner, isOuterField) != nil
	})
}
