package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sqlengine/operator"
	"meshdb/internal/typing"
)

// alignSetColumns gives the sides of a set operation equal types, and its sort keys those types.
func alignSetColumns(ctx *sql.Context, operation *plan.SetOp) (sql.Node, transform.TreeIdentity, error) {
	left, right := operation.Left().Schema(ctx), operation.Right().Schema(ctx)
	aligned, identity, err := rewriteChildren(ctx, operation, func(side sql.Node) (sql.Node, transform.TreeIdentity, error) {
		columns, identity := side.Schema(ctx), transform.SameTree
		projections := make([]sql.Expression, len(columns))
		for i, column := range columns {
			original := operator.NewResultColumn(columns, i)
			converted := typing.Coerce(ctx, original, typing.MergeTypes(ctx, operator.NewResultColumn(left, i), operator.NewResultColumn(right, i)))
			projections[i], identity = expression.NewAlias(ctx, column.Name, converted), identity && converted == original
		}
		if identity == transform.SameTree {
			return side, identity, nil
		}
		return plan.NewProject(ctx, projections, side), identity, nil
	})
	if err != nil {
		return nil, identity, err
	}
	columns := aligned.Children()[0].Schema(ctx)
	aligned, keyIdentity, err := transform.OneNodeExpressions(ctx, aligned, func(_ *sql.Context, key sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if column, ok := key.(*operator.ResultColumn); ok {
			return operator.NewResultColumn(columns, column.Index), transform.NewTree, nil
		}
		return key, transform.SameTree, nil
	})
	return aligned, identity && keyIdentity, err
}
