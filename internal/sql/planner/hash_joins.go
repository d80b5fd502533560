package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/memo"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/binder"
)

// addPartialHashJoin offers a hash join in place of a nested loop whose condition has equalities of its two sides, and further conjuncts.
// go-mysql-server hashes only a condition without those. A hash join evaluates its whole condition for the rows with equal keys.
//
// The memo has no hook for further operators, but costs the one that is linked after the current one.
func addPartialHashJoin(ctx *sql.Context, loop memo.JoinRel) {
	switch loop.(type) {
	case *memo.InnerJoin, *memo.LeftJoin, *memo.SemiJoin, *memo.AntiJoin:
	default:
		return
	}
	base := loop.JoinPrivate()
	// NOT IN must also see the rows whose key is NULL.
	if _, isRecursive := base.Right.First.(*memo.RecursiveTable); isRecursive || base.Op.IsExcludeNulls() || !base.Op.AsHash().IsHash() {
		return
	}
	hashed := &memo.HashJoin{JoinBase: base.Copy()}
	for _, conjunct := range base.Filter {
		if equality, isEquality := conjunct.(*expression.Equals); isEquality {
			for _, keys := range [][2]sql.Expression{{equality.Left(), equality.Right()}, {equality.Right(), equality.Left()}} {
				if isHashKeyOf(ctx, keys[0], base.Left) && isHashKeyOf(ctx, keys[1], base.Right) {
					hashed.LeftAttrs, hashed.RightAttrs = append(hashed.LeftAttrs, keys[0]), append(hashed.RightAttrs, keys[1])
				}
			}
		}
	}
	if keyCount := len(hashed.LeftAttrs); keyCount > 0 && keyCount < len(base.Filter) {
		hashed.Op = base.Op.AsHash()
		loop.SetNext(hashed) // the copy links to the former next operator
	}
}

// isHashKeyOf reports whether key has one value for each row of input, and depends on that row.
func isHashKeyOf(ctx *sql.Context, key sql.Expression, input *memo.ExprGroup) bool {
	columns := binder.ListColumns(ctx, key)
	return len(columns) > 0 && !hasSubquery(ctx, key) && !transform.InspectExpr(ctx, key, isRandomCall) &&
		!slices.ContainsFunc(columns, func(column *expression.GetField) bool {
			return !input.RelProps.OutputTables().Contains(int(column.TableId()))
		})
}
