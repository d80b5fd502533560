package viewwrite

import (
	"slices"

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

// guardJoins guards each ON of from, which has the tables of view, by the view's conditions. It refuses a part of from that
// cannot name those tables, and could run before the conditions.
func guardJoins(from sqlparser.TableExprs, with *sqlparser.With, view *mergedView) error {
	if len(view.conditions) == 0 {
		return nil
	}
	isFilteredByJoin := len(view.tables) > 1
	typing.RewriteSyntax(sqlparser.ValTuple(view.conditions), func(node any) any {
		_, isSubquery := node.(*sqlparser.Subquery)
		isFilteredByJoin = isFilteredByJoin || isSubquery
		return node
	})
	for part := range syntax.ListJoinParts(from) {
		isUnguarded, hasViewTable := false, slices.ContainsFunc(slices.Collect(syntax.ListTables(sqlparser.TableExprs{part})), view.hasTable)
		switch part := part.(type) {
		case *sqlparser.JoinTableExpr:
			if isUnguarded = isFilteredByJoin && part.Condition.On != nil; hasViewTable {
				part.Condition.On = guardCondition(view.conditions, part.Condition.On)
			}
		case *sqlparser.AliasedTableExpr:
			name, isNamed := part.Expr.(sqlparser.TableName)
			isUnguarded = part.Lateral || isFilteredByJoin && (!isNamed || isDefinedBy(with, name))
		default:
			isUnguarded = true
		}
		if isUnguarded && !hasViewTable {
			return backend.NewUnsupportedError("this join in a write to the view "+view.name.Name.String(), "name the view first and join only tables, or use a subquery in WHERE")
		}
	}
	return nil
}

func (v *mergedView) hasTable(table *sqlparser.AliasedTableExpr) bool {
	return slices.ContainsFunc(v.tables, func(own sqlparser.TableExpr) bool { return own.(*sqlparser.AliasedTableExpr).As == table.As })
}
