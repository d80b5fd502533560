package planner

import (
	"slices"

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

// aligner holds the computed columns whose types it has changed.
type aligner map[sql.ColumnId]sql.Type

func (a aligner) alignNodes(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node := node.(type) {
		case *plan.SetOp:
			aligned, identity, err := alignSetColumns(ctx, node)
			if err != nil {
				return nil, identity, err
			}
			aligned, keyIdentity, err := a.alignSortKeys(ctx, aligned)
			return aligned, identity && keyIdentity, err
		case *plan.Project:
			return a.alignProjections(ctx, node)
		case *plan.InsertInto: // its source is not among its children
			source, identity, err := a.alignNodes(ctx, node.Source)
			if err != nil {
				return nil, identity, err
			} else if identity == transform.NewTree {
				node = node.WithSource(source)
			}
			aligned, updateIdentity, err := transform.OneNodeExpressions(ctx, node, a.alignExpression)
			return aligned, identity && updateIdentity, err
		case *plan.Sort:
			return a.alignSortKeys(ctx, node)
		case *plan.SubqueryAlias:
			a.recordColumnTypes(ctx, node)
			return node, transform.SameTree, nil
		case *plan.GroupBy:
			return a.alignGrouping(ctx, node)
		case *plan.Having:
			if isWindowOutput(node.Child) {
				return nil, transform.SameTree, errHavingWithWindow
			}
			return transform.OneNodeExpressions(ctx, node, a.alignExpression)
		case *plan.Filter, *plan.JoinNode, *plan.Window, *plan.UpdateSource, *plan.Values, *plan.Set,
			*plan.IfConditional, *plan.CaseStatement, *plan.Loop, *plan.While, *plan.Repeat:
			return transform.OneNodeExpressions(ctx, node, a.alignExpression)
		default:
			return node, transform.SameTree, nil
		}
	})
}

func (a aligner) recordColumnTypes(ctx *sql.Context, derived *plan.SubqueryAlias) {
	source := derived.Child
	if operation, ok := source.(*plan.SetOp); ok {
		source = operation.Left()
	}
	id, _ := derived.Columns().Next(1)
	for i, column := range source.Schema(ctx) {
		a[id+sql.ColumnId(i)] = column.Type
	}
}

// alignGrouping keeps the ID of each aggregate, which some lose when their arguments change.
func (a aligner) alignGrouping(ctx *sql.Context, grouping *plan.GroupBy) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, grouping, a.alignExpression)
	if err != nil {
		return nil, identity, err
	}
	copied := *aligned.(*plan.GroupBy)
	selected := slices.Clone(copied.SelectDeps)
	for i, original := range grouping.SelectDeps {
		if len(grouping.GroupByExprs) == 0 {
			if total := typing.AlignUngroupedTotal(ctx, selected[i]); total != nil {
				selected[i], identity = total, transform.NewTree
			}
		}
		if aggregate, ok := selected[i].(sql.Aggregation); ok {
			id := original.(sql.Aggregation).Id()
			if selected[i] = aggregate.WithId(id); !aggregate.Type(ctx).Equals(original.Type(ctx)) {
				a[id] = aggregate.Type(ctx)
			}
		}
	}
	if identity == transform.SameTree {
		return grouping, identity, nil
	}
	copied.SelectDeps = selected
	return &copied, identity, nil
}

// alignProjections also gives computed text the collation of its columns, and records the new types for the
// nodes above project.
func (a aligner) alignProjections(ctx *sql.Context, project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, project, a.alignExpression)
	if err != nil {
		return nil, identity, err
	}
	projections := slices.Clone(aligned.(*plan.Project).Projections)
	for i, projection := range projections {
		if _, isField := projection.(*expression.GetField); isField {
			continue
		}
		collated := typing.GetCollatedType(ctx, projection)
		alias, isAlias := projection.(*expression.Alias)
		if isAlias && !collated.Equals(project.Projections[i].Type(ctx)) {
			a[alias.Id()] = collated
		}
		if !types.IsTextOnly(collated) || collated.Equals(projection.Type(ctx)) {
			continue
		}
		if projections[i], identity = (&typing.Conversion{Expression: projection, Target: collated}), transform.NewTree; isAlias {
			projections[i], _ = alias.WithChildren(ctx, &typing.Conversion{Expression: alias.Child, Target: collated})
		}
	}
	if identity == transform.NewTree {
		aligned, err = project.WithExpressions(ctx, projections...)
	}
	return aligned, identity, err
}

func (a aligner) alignSortKeys(ctx *sql.Context, sort sql.Node) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, sort, a.alignExpression)
	if err != nil {
		return nil, identity, err
	}
	keys := aligned.(sql.Expressioner).Expressions()
	for i, key := range keys {
		if aligned := typing.AlignSortKey(ctx, key); aligned != nil {
			keys[i], identity = aligned, transform.NewTree
		}
	}
	if identity == transform.NewTree {
		aligned, err = sort.(sql.Expressioner).WithExpressions(ctx, keys...)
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
		return rewriteSubquery(ctx, original, a.alignNodes)
	case *plan.InSubquery:
		aligned = alignSubqueryTest(ctx, original)
	default:
		return typing.Align(ctx, original)
	}
	if aligned == nil {
		return original, transform.SameTree, nil
	}
	return aligned, transform.NewTree, nil
}
