package planner

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
)

// parseJSONExactly gives a typing.JSONParser to the text that a statement stores in a JSON column or reads as a table.
func parseJSONExactly(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return addJSONParsers(ctx, root)
}

func addJSONParsers(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		node, identity, err := transform.OneNodeExpressions(ctx, node, addOperandParsers)
		if table, isTable := node.(*plan.JSONTable); isTable && err == nil {
			parsed := *table
			parsed.DataExpr = &typing.JSONParser{Expression: table.DataExpr}
			return &parsed, transform.NewTree, nil
		}
		insert, isInsert := node.(*plan.InsertInto)
		if err != nil || !isInsert {
			return node, identity, err
		}
		source, sourceIdentity, err := addJSONParsers(ctx, insert.Source)
		if err != nil {
			return nil, identity, err
		}
		source, columnIdentity, err := rewriteColumnProjection(ctx, source, func(project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
			return addColumnParsers(ctx, project)
		})
		return insert.WithSource(source), identity && sourceIdentity && columnIdentity, err
	})
}

func addColumnParsers(ctx *sql.Context, project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
	var projections []sql.Expression
	for position, projection := range project.Projections {
		if _, isField := projection.(*expression.GetField); isField && types.IsJSON(projection.Type(ctx)) {
			if projections == nil {
				projections = slices.Clone(project.Projections)
			}
			projections[position] = &typing.JSONParser{Expression: projection}
		}
	}
	if projections == nil {
		return project, transform.SameTree, nil
	}
	rewritten, err := project.WithExpressions(ctx, projections...)
	return rewritten, transform.NewTree, err
}

func addOperandParsers(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch candidate := candidate.(type) {
	case *plan.Subquery:
		return rewriteSubquery(ctx, candidate, addJSONParsers)
	case *expression.SetField:
		if types.IsJSON(candidate.LeftChild.Type(ctx)) {
			return wrapChild(ctx, candidate, 1)
		}
	case *sql.ColumnDefaultValue:
		if candidate != nil {
			return wrapStoredExpression(ctx, candidate)
		}
	case *json.JSONContains, *json.JSONOverlaps, *expression.Like: // they need no traversal of their own
		return typing.MakeCancellable(candidate), transform.NewTree, nil
	}
	return candidate, transform.SameTree, nil
}

// wrapStoredExpression takes a default or a generated column.
func wrapStoredExpression(ctx *sql.Context, declared *sql.ColumnDefaultValue) (sql.Expression, transform.TreeIdentity, error) {
	if _, isWrapped := declared.Expr.(*typing.StoredExpression); isWrapped {
		return declared, transform.SameTree, nil
	} else if !readsInput(declared.Expr) && types.IsJSON(declared.OutType) {
		return wrapChild(ctx, declared, 0)
	} else if !readsInput(declared.Expr) {
		return declared, transform.SameTree, nil
	}
	wrapped := *declared
	if types.IsJSON(declared.OutType) {
		wrapped.Expr = &typing.JSONParser{Expression: wrapped.Expr}
	}
	wrapped.Expr = &typing.StoredExpression{Expression: wrapped.Expr}
	return &wrapped, transform.NewTree, nil
}

// wrapChild puts a typing.JSONParser around the child at index.
func wrapChild(ctx *sql.Context, parent sql.Expression, index int) (sql.Expression, transform.TreeIdentity, error) {
	children := slices.Clone(parent.Children())
	children[index] = typing.AddJSONParser(children[index])
	rewritten, err := parent.WithChildren(ctx, children...)
	return rewritten, transform.NewTree, err
}

// alignJSONTable gives the connection's collation to each text column of table that declares none, and records its type. Such a column yields
// to one of another collation, where MySQL would refuse the mix.
func (a aligner) alignJSONTable(ctx *sql.Context, table *plan.JSONTable) sql.Node {
	id, _ := table.Columns().Next(1)
	var alignColumns func(columns []plan.JSONTableCol) []plan.JSONTableCol
	alignColumns = func(columns []plan.JSONTableCol) []plan.JSONTableCol {
		columns = slices.Clone(columns)
		for index, column := range columns {
			if columns[index].NestedCols = alignColumns(column.NestedCols); column.Opts == nil {
				continue
			}
			if text, isText := column.Opts.Type.(sql.TypeWithCollation); isText { // only a view's has a collation, because the parser accepts none
				if collated, err := text.WithNewCollation(cmp.Or(text.Collation(), ctx.GetCollation())); err == nil && types.IsTextOnly(collated) {
					columns[index].Opts = new(*column.Opts)
					columns[index].Opts.Type, a.types[id], a.isLiteral[id] = collated, collated, true
				}
			}
			id++
		}
		return columns
	}
	aligned := *table
	aligned.Cols = alignColumns(table.Cols)
	return &aligned
}
