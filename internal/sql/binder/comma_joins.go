package binder

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// joinLateralPredecessors rewrites "a, JSON_TABLE(a.x ...) JOIN b" as "a JOIN JSON_TABLE(a.x ...) JOIN b", and so for LATERAL.
// The library's builder hides the tables before a comma from those inside a join.
func joinLateralPredecessors(from sqlparser.TableExprs) sqlparser.TableExprs {
	for index := 1; index < len(from); index++ {
		first, hasLateral, isAssociative := &from[index], false, true
		for join, isJoin := (*first).(*sqlparser.JoinTableExpr); isJoin; join, isJoin = (*first).(*sqlparser.JoinTableExpr) {
			first, hasLateral = &join.LeftExpr, hasLateral || isLateral(join.LeftExpr) || isLateral(join.RightExpr)
			isAssociative = isAssociative && len(join.Condition.Using) == 0 &&
				slices.Contains([]string{sqlparser.JoinStr, sqlparser.StraightJoinStr, sqlparser.LeftJoinStr}, join.Join)
		}
		if hasLateral && isAssociative {
			*first = joinTables(append(slices.Clone(from[:index]), *first))
			from, index = from[index:], 0
		}
	}
	return from
}

// joinTables returns the cross join of tables.
func joinTables(tables sqlparser.TableExprs) sqlparser.TableExpr {
	joined := tables[0]
	for _, table := range tables[1:] {
		joined = &sqlparser.JoinTableExpr{LeftExpr: joined, Join: sqlparser.JoinStr, RightExpr: table}
	}
	return joined
}

func isLateral(table sqlparser.TableExpr) bool {
	_, isJSONTable := table.(*sqlparser.JSONTableExpr)
	aliased, isAliased := table.(*sqlparser.AliasedTableExpr)
	return isJSONTable || isAliased && aliased.Lateral
}

// markLateralJoin corrects the plain inner join that the library's builder makes for USING, NATURAL or STRAIGHT_JOIN of a lateral table.
func markLateralJoin(join *plan.JoinNode) *plan.JoinNode {
	_, isJSONTable := join.Right().(*plan.JSONTable)
	derived, isDerived := join.Right().(*plan.SubqueryAlias)
	if join.Op != plan.JoinTypeInner || !isJSONTable && (!isDerived || !derived.IsLateral) {
		return join
	}
	marked := *join
	marked.Op = plan.JoinTypeLateralInner
	return &marked
}
