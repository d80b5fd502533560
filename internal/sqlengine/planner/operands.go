package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/typing"
)

// alignOperands gives the operands of each comparison one type, before any index is chosen. Filters, index
// ranges and joins each convert mixed operands in their own way, and most of those round or overflow.
func alignOperands(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(root) { // its expressions are stored as text
		return root, transform.SameTree, nil
	}
	return aligner{}.alignNodes(ctx, root)
}

// aligner holds the columns of derived tables whose types alignSetColumns has changed.
type aligner map[sql.ColumnId]sql.Type

func (a aligner) alignNodes(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node := node.(type) {
		case *plan.SetOp:
			return alignSetColumns(ctx, node)
		case *plan.InsertInto: // its source is not among its children
			source, identity, err := a.alignNodes(ctx, node.Source)
			if err != nil || identity == transform.SameTree {
				return node, transform.SameTree, err
			}
			return node.WithSource(source), identity, nil
		case *plan.Sort:
			return a.alignSortKeys(ctx, node)
		case *plan.SubqueryAlias:
			if operation, ok := node.Child.(*plan.SetOp); ok {
				id, _ := node.Columns().Next(1)
				for i, column := range operation.Left().Schema(ctx) {
					a[id+sql.ColumnId(i)] = column.Type
				}
			}
			return node, transform.SameTree, nil
		case *plan.Filter, *plan.Having, *plan.JoinNode, *plan.Project, *plan.GroupBy, *plan.Window, *plan.UpdateSource, *plan.Values, *plan.Set:
			return transform.OneNodeExpressions(ctx, node, a.alignExpression)
		default:
			return node, transform.SameTree, nil
		}
	})
}

func (a aligner) alignSortKeys(ctx *sql.Context, sort *plan.Sort) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, sort, a.alignExpression)
	if err != nil {
		return nil, identity, err
	}
	keys := aligned.(*plan.Sort).Expressions()
	for i, key := range keys {
		if aligned := typing.AlignSortKey(ctx, key); aligned != nil {
			keys[i], identity = aligned, transform.NewTree
		}
	}
	if identity == transform.NewTree {
		aligned, err = sort.WithExpressions(ctx, keys...)
	}
	return aligned, identity, err
}

func (a aligner) alignExpression(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	var aligned sql.Expression
	switch original := original.(type) {
	case *expression.GetField:
		if fieldType := a[original.Id()]; fieldType != nil && !fieldType.Equals(original.Type(ctx)) {
			aligned = typing.RetypeField(ctx, original, fieldType)
		}
	case *plan.Subquery:
		query, identity, err := a.alignNodes(ctx, original.Query)
		if err != nil || identity == transform.SameTree {
			return original, transform.SameTree, err
		}
		return original.WithQuery(query), identity, nil
	case *plan.InSubquery:
		leftType, rightType := original.LeftChild.Type(ctx), original.RightChild.Type(ctx)
		if typing.ComparesAsJSON(leftType, rightType) {
			aligned = &widenedSubqueryTest{BinaryExpressionStub: original.BinaryExpressionStub, common: types.JSON}
		} else if typing.LosesDigits(leftType, rightType) { // even as a join's equality
			aligned = widenSubqueryTest(ctx, original)
		}
	default:
		return typing.Align(ctx, original)
	}
	if aligned == nil {
		return original, transform.SameTree, nil
	}
	return aligned, transform.NewTree, nil
}
