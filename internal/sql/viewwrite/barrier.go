package viewwrite

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/syntax"
)

// This file keeps the conditions of a statement, and those of an outer view, from running on the rows that a view excludes.

// guardCondition returns a condition that evaluates condition only on rows that satisfy guards. The caller must also filter by guards.
func guardCondition(guards []sqlparser.Expr, condition sqlparser.Expr) sqlparser.Expr {
	if len(guards) == 0 || condition == nil {
		return condition
	}
	return typing.InjectSyntax(new(operator.GuardedCondition), append(syntax.CopyTree(guards, nil), condition)...)
}

// listGuardedConditions returns the conditions of v, each guarded by those of the views inside its own.
func (v *mergedView) listGuardedConditions() (guarded []sqlparser.Expr) {
	for index, condition := range v.conditions {
		guarded = append(guarded, guardCondition(v.conditions[index-v.innerConditionCounts[index]:index], condition))
	}
	return guarded
}

// isFilteredByJoin is false if the scan of the table of v applies all its conditions, so that no join gets an excluded row.
func (v *mergedView) isFilteredByJoin() bool {
	return len(v.conditions) > 0 && len(v.tables) > 1 || slices.ContainsFunc(v.conditions, hasConjunctAboveScan)
}

// hasConjunctAboveScan reports whether a conjunct of condition has a subquery or no column. The planner leaves those above a join.
func hasConjunctAboveScan(condition sqlparser.Expr) bool {
	switch condition := condition.(type) {
	case *sqlparser.AndExpr:
		return hasConjunctAboveScan(condition.Left) || hasConjunctAboveScan(condition.Right)
	case *sqlparser.ParenExpr:
		return hasConjunctAboveScan(condition.Expr)
	}
	hasColumn, hasSubquery := false, false
	typing.RewriteSyntax(sqlparser.ValTuple{condition}, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.Subquery:
			hasSubquery = true
		case *sqlparser.ColName:
			hasColumn = hasColumn || !strings.HasPrefix(node.Name.String(), "@")
		}
		return node
	})
	return hasSubquery || !hasColumn
}

// checkJoinedViews takes the views that one FROM clause merges, and all its tables. It refuses a view for which isFilteredByJoin is true
// beside another query, which the join could run for an excluded row. Two views cannot guard each other: one condition must run first.
func (r *rewriter) checkJoinedViews(views []*mergedView, tables sqlparser.TableExprs) error {
	for _, view := range views {
		isOtherFilter := func(other *mergedView) bool { return other != view && len(other.conditions) > 0 }
		isOtherQuery := func(table *sqlparser.AliasedTableExpr) bool { return !view.hasTable(table) && !r.isStoredTable(table) }
		if view.isFilteredByJoin() && (slices.ContainsFunc(views, isOtherFilter) || slices.ContainsFunc(slices.Collect(syntax.ListTables(tables)), isOtherQuery)) {
			return newUnguardedJoinError(view)
		}
	}
	return nil
}

func newUnguardedJoinError(view *mergedView) error {
	return backend.NewUnsupportedError("this join in a write to the view "+view.name.Name.String(), "name the view first and join only tables, or use a subquery in WHERE")
}

// guardJoins guards each ON of from, which has the tables of view, by the view's conditions. It refuses a part of from that
// cannot name those tables, and could run before the conditions.
func guardJoins(from sqlparser.TableExprs, with *sqlparser.With, view *mergedView) error {
	if len(view.conditions) == 0 {
		return nil
	}
	isFilteredByJoin := view.isFilteredByJoin()
	for part := range syntax.ListJoinParts(from) {
		isUnguarded, hasViewTable := false, slices.ContainsFunc(slices.Collect(syntax.ListTables(sqlparser.TableExprs{part})), view.hasTable)
		switch part := part.(type) {
		case *sqlparser.JoinTableExpr:
			if isUnguarded = isFilteredByJoin && part.Condition.On != nil; hasViewTable {
				part.Condition.On = guardCondition(view.conditions, part.Condition.On)
			}
		case *sqlparser.AliasedTableExpr:
			name, _ := part.Expr.(sqlparser.TableName)
			isUnguarded = part.Lateral || isFilteredByJoin && isDefinedBy(with, name)
		default:
			isUnguarded = true
		}
		if isUnguarded && !hasViewTable {
			return newUnguardedJoinError(view)
		}
	}
	return nil
}

func (v *mergedView) hasTable(table *sqlparser.AliasedTableExpr) bool {
	return slices.ContainsFunc(v.tables, func(own sqlparser.TableExpr) bool { return own.(*sqlparser.AliasedTableExpr).As == table.As })
}
