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

	"meshdb/internal/sqlengine/operator"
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

// aligner holds the types of the computed columns that it has aligned.
type aligner map[sql.ColumnId]sql.Type

func (a aligner) alignNodes(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node := node.(type) {
		case *plan.SetOp:
			aligned, identity, err := alignSetColumns(ctx, node)
			if err != nil {
				return nil, identity, err
			}
			aligned, keyIdentity, err := a.alignRoots(ctx, aligned, typing.AlignSortKey)
			return aligned, identity && keyIdentity, err
		case *plan.Project, *plan.GroupBy, *plan.Window:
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
			return a.alignRoots(ctx, node, typing.AlignSortKey)
		case *plan.SubqueryAlias:
			return a.alignDerivedTable(ctx, node), transform.NewTree, nil
		case *plan.Filter, *plan.Having, *plan.JoinNode:
			return a.alignRoots(ctx, node, typing.AlignCondition)
		case *plan.UpdateSource, *plan.Values, *plan.Set,
			*plan.IfConditional, *plan.CaseStatement, *plan.Loop, *plan.While, *plan.Repeat:
			return transform.OneNodeExpressions(ctx, node, a.alignExpression)
		default:
			return node, transform.SameTree, nil
		}
	})
}

// alignDerivedTable records the types of the columns of derived. It also renews the references by which the analyzer moves
// conditions into its query, or removes them where it could resolve one to the wrong column.
func (a aligner) alignDerivedTable(ctx *sql.Context, derived *plan.SubqueryAlias) sql.Node {
	firstID, _ := derived.Columns().Next(1)
	columns, outputs, mapping := derived.Child.Schema(ctx), listOutputs(ctx, derived.Child), map[sql.ColumnId]sql.Expression{}
	for i, column := range columns {
		id := firstID + sql.ColumnId(i)
		if a[id] = column.Type; len(outputs) != len(columns) || columns.IndexOfColName(column.Name) != i || strings.Contains(column.Name, ".") {
			continue
		} else if alias, isAlias := outputs[i].(*expression.Alias); isAlias && alias.Id() != 0 {
			mapping[id] = expression.NewGetField(int(alias.Id()), column.Type, column.Name, true)
		} else if field, isField := outputs[i].(*expression.GetField); isField {
			mapping[id] = field
		}
	}
	if len(mapping) < len(columns) {
		if inner, isNested := derived.Child.(*plan.SubqueryAlias); isNested { // the analyzer would merge the two into an empty mapping
			derived = derived.WithChild(plan.NewProject(ctx, expression.SchemaToGetFields(columns, inner.Columns()), inner))
		}
		mapping = nil
	}
	return derived.WithScopeMapping(mapping)
}

// listOutputs returns the expressions of the columns of query, or nil if a condition on them cannot reach its tables.
func listOutputs(ctx *sql.Context, query sql.Node) []sql.Expression {
	switch query := query.(type) {
	case *plan.Project:
		return query.Projections
	case *plan.Filter, *plan.Sort, *plan.Distinct:
		return listOutputs(ctx, query.Children()[0])
	case *plan.SubqueryAlias:
		if query.ScopeMapping != nil {
			return expression.SchemaToGetFields(query.Schema(ctx), query.Columns())
		}
	}
	return nil
}

// alignProjections also gives computed text the collation of its columns, and records the new types for the
// nodes above projector.
func (a aligner) alignProjections(ctx *sql.Context, projector sql.Node) (sql.Node, transform.TreeIdentity, error) {
	projections, identity := slices.Clone(projector.(sql.Expressioner).Expressions()), transform.SameTree
	for i, original := range projections {
		aligned, ownIdentity, err := transform.Expr(ctx, operator.RemoveAlias(original), a.alignExpression)
		if err != nil {
			return nil, identity, err
		}
		collated := typing.GetCollatedType(ctx, aligned)
		if _, isProject := projector.(*plan.Project); isProject && types.IsTextOnly(collated) && !collated.Equals(aligned.Type(ctx)) {
			aligned, ownIdentity = &typing.Conversion{Expression: aligned, Target: collated}, transform.NewTree
		}
		if alias, isAlias := original.(*expression.Alias); isAlias {
			copied := *alias // WithChildren would drop the ID
			copied.Child, aligned, a[alias.Id()] = aligned, &copied, collated
		}
		projections[i], identity = aligned, identity && ownIdentity
	}
	if delete(a, 0); identity == transform.SameTree {
		return projector, identity, nil
	}
	aligned, err := projector.(sql.Expressioner).WithExpressions(ctx, projections...)
	return aligned, identity, err
}

// alignRoots aligns each expression of node, and then applies alignRoot, which can return nil for no change.
func (a aligner) alignRoots(
	ctx *sql.Context, node sql.Node, alignRoot func(*sql.Context, sql.Expression) sql.Expression,
) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, node, a.alignExpression)
	if err != nil {
		return nil, identity, err
	}
	roots := slices.Clone(aligned.(sql.Expressioner).Expressions())
	for i, root := range roots {
		if aligned := alignRoot(ctx, root); aligned != nil && !typing.IsIdentical(aligned, root) {
			roots[i], identity = aligned, transform.NewTree
		}
	}
	if identity == transform.NewTree {
		aligned, err = node.(sql.Expressioner).WithExpressions(ctx, roots...)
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
