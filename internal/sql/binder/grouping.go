package binder

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer/analyzererrors"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	errorkinds "gopkg.in/src-d/go-errors.v1"

	"meshdb/internal/sql/operator"
)

// addGrouping does nothing if the query has neither GROUP BY nor an aggregate.
func (b *block) addGrouping() {
	var outputs, references []sql.Expression
	var calls []*aggregateCall
	b.replacePending(func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression {
		call, ok := candidate.(*aggregateCall)
		if !ok || isOuter != nil && !b.ownsNestedCall(call, isOuter) {
			return nil
		}
		index := slices.IndexFunc(calls, func(other *aggregateCall) bool { return call.syntax == other.syntax && areEquivalent(call, other) })
		if index < 0 {
			index = len(calls)
			calls, references = append(calls, call), append(references, b.addColumn(&outputs, call.operands[0], call.IsNullable(b.ctx)))
		}
		return references[index]
	})
	if b.checkConditionColumns(); len(calls) == 0 && len(b.groupKeys) == 0 {
		return
	}
	if sql.LoadSqlMode(b.ctx).OnlyFullGroupBy() {
		b.checkGroupedColumns()
	}
	if b.hasRollup {
		b.addRollupColumns(&outputs)
	}
	b.node = plan.NewGroupBy(b.completeOutputs(outputs), b.groupKeys, b.node)
}

// ownsNestedCall reports whether an aggregate in a subquery reads columns of this query, and none of a query inside it.
func (b *block) ownsNestedCall(call *aggregateCall, isOuter func(sql.ColumnId) bool) (isOwned bool) {
	for _, column := range ListColumns(b.ctx, call) {
		if !isOuter(column.Id()) {
			return false
		}
		isOwned = isOwned || b.isInputColumn(column)
	}
	return isOwned
}

// addRollupColumns makes each grouping expression NULL in the rows that summarize it. Without ORDER BY, it sorts each
// such row after the rows that it summarizes.
func (b *block) addRollupColumns(outputs *[]sql.Expression) {
	var keys, order []sql.Expression
	for i, key := range b.groupKeys {
		keys = append(keys, b.addColumn(outputs, &operator.RollupValue{Expression: key, KeyIndex: i}, true))
		isSummary := &operator.RollupValue{Expression: expression.NewLiteral(int8(0), types.Int8), KeyIndex: i, Summary: int8(1)}
		order = append(order, b.addColumn(outputs, isSummary, false), keys[i])
	}
	b.replacePending(func(candidate sql.Expression, _ func(sql.ColumnId) bool) sql.Expression {
		if index := findEquivalent(b.groupKeys, candidate); index >= 0 {
			return keys[index]
		}
		return nil
	})
	if len(b.sortKeys) == 0 {
		b.sortKeys = order
	}
}

// checkConditionColumns refuses a column in HAVING, outside aggregates, that is neither selected nor grouped.
func (b *block) checkConditionColumns() {
	for _, condition := range b.conditions {
		visible := slices.Clone(b.selected)
		for _, column := range ListColumns(b.ctx, expression.Tuple(b.groupKeys)) {
			visible = append(visible, column)
		}
		for _, column := range ListColumns(b.ctx, condition) {
			if b.isInputColumn(column) && findEquivalent(visible, column) < 0 {
				b.recordError(sql.ErrUnknownColumn.New(column.Name(), "having clause"))
			}
		}
	}
}

// checkGroupedColumns enforces ONLY_FULL_GROUP_BY, after the aggregates have been replaced. It is more lenient than
// MySQL: it accepts any column of an equality, an alias with the name of a grouping column, and any join that is grouped
// or joined by a primary key.
func (b *block) checkGroupedColumns() {
	determined, isJoin := slices.Clone(b.groupKeys), false
	transform.Inspect(b.node, func(node sql.Node) bool {
		var condition sql.Expression
		switch node := node.(type) {
		case *plan.Filter:
			condition = node.Expression
		case *plan.JoinNode:
			condition, isJoin = node.Filter, true
		default:
			return false
		}
		for _, conjunct := range expression.SplitConjunction(b.ctx, condition) {
			if _, isEquality := conjunct.(*expression.Equals); isEquality {
				determined = append(determined, conjunct.Children()...)
			}
		}
		return true
	})
	for _, key := range b.groupKeys {
		if field, isField := key.(*expression.GetField); isField {
			determined = append(determined, b.inlineSelected(b.resolveAlias(field.Name(), preferAlias)))
		}
	}
	isDetermined := func(candidate sql.Expression) bool {
		if subquery, isSubquery := candidate.(*plan.Subquery); isSubquery && !b.hasRollup { // each pass copies a correlated one
			return transform.InspectExpr(b.ctx, expression.Tuple(b.groupKeys), func(_ *sql.Context, key sql.Expression) bool {
				other, isSubquery := key.(*plan.Subquery)
				return isSubquery && other.QueryString == subquery.QueryString
			})
		}
		return findEquivalent(determined, candidate) >= 0
	}
	keyCounts := map[bool]int{} // of primary key columns, by whether they are determined
	for _, column := range b.columns {
		if column.isPrimaryKey {
			keyCounts[isDetermined(column.field)]++
		}
	}
	if keyCounts[true] > 0 && (isJoin || keyCounts[false] == 0) {
		return
	}
	check := func(list []sql.Expression, kind *errorkinds.Kind) {
		for i, listed := range list {
			b.replaceExpressions(listed, func(candidate sql.Expression, _ func(sql.ColumnId) bool) sql.Expression {
				if _, isExempt := candidate.(*anyValue); isExempt || isDetermined(candidate) {
					return candidate
				} else if field, ok := candidate.(*expression.GetField); ok && b.isInputColumn(field) {
					b.recordError(kind.New(i+1, field.String()))
				}
				return nil
			})
		}
	}
	if len(b.groupKeys) == 0 {
		check(b.selected, sql.ErrNonAggregatedColumnWithoutGroupBy)
		return
	}
	check(b.selected, analyzererrors.ErrValidationGroupBy)
	check(b.sortKeys, analyzererrors.ErrValidationGroupByOrderBy)
}
