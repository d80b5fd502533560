package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/operator"
)

// ColumnOrigin describes where a column of a result comes from.
type ColumnOrigin struct {
	// Column is the column of a table, view or derived table that the result shows unchanged, or nil.
	Column *sql.Column
	// TableAlias is that table's name in the query.
	TableAlias string
	// IsNullable includes the NULLs of an outer join.
	IsNullable bool
	// IsStored means that every value is one of a single column of a table, also through a view or derived table.
	IsStored bool

	storedColumn *sql.Column // that column, if IsStored is true
}

// FindColumnOrigins returns the origin of each column of root, or nil if no alias, join or set operation hides it in the schema of root.
func FindColumnOrigins(ctx *sql.Context, root sql.Node) []ColumnOrigin {
	isHidden := false
	transform.Inspect(root, func(node sql.Node) bool {
		switch node := node.(type) {
		case *plan.JoinNode, *plan.TableAlias, *plan.SubqueryAlias, *plan.SetOp:
			isHidden = true
		case *plan.Project, *plan.GroupBy, *plan.Window:
			for _, selected := range node.(sql.Projector).ProjectedExprs() {
				_, isField := operator.RemoveAlias(selected).(*expression.GetField)
				isHidden = isHidden || isField && operator.RemoveAlias(selected) != selected
			}
		}
		return !isHidden
	})
	if !isHidden {
		return nil
	}
	return traceColumns(ctx, root)
}

// ListStoredColumns returns, for each column of query, the column of a table whose values it shows unchanged, or nil.
func ListStoredColumns(ctx *sql.Context, query sql.Node) (columns []*sql.Column) {
	for _, origin := range traceColumns(ctx, query) {
		columns = append(columns, origin.storedColumn)
	}
	return columns
}

type qualifiedColumn struct{ table, column string }

func qualifyColumn(table, column string) qualifiedColumn {
	return qualifiedColumn{strings.ToLower(table), strings.ToLower(column)}
}

func traceColumns(ctx *sql.Context, node sql.Node) []ColumnOrigin {
	columns := node.Schema(ctx)
	origins := make([]ColumnOrigin, len(columns))
	if _, isTable := node.(sql.TableNode); isTable {
		for index, column := range columns {
			origins[index] = ColumnOrigin{column, column.Source, column.Nullable, true, column}
		}
		return origins
	}
	var inputs []ColumnOrigin // of all children in order
	inputsByName, hasOuterInput := map[qualifiedColumn]ColumnOrigin{}, false
	for _, child := range node.Children() {
		childOrigins := traceColumns(ctx, child)
		for index, column := range child.Schema(ctx) {
			input := childOrigins[index]
			inputsByName[qualifyColumn(column.Source, column.Name)] = input
			hasOuterInput = hasOuterInput || input.IsNullable && (input.Column == nil || !input.Column.Nullable)
		}
		inputs = append(inputs, childOrigins...)
	}
	for index, column := range columns {
		origin := &origins[index]
		switch node := node.(type) {
		case *plan.TableAlias:
			*origin = ColumnOrigin{inputs[index].Column, node.Name(), inputs[index].IsNullable, inputs[index].IsStored, inputs[index].storedColumn}
		case *plan.SubqueryAlias:
			*origin = ColumnOrigin{column, node.Name(), inputs[index].IsNullable, inputs[index].IsStored, inputs[index].storedColumn}
		case *plan.SetOp, *plan.RecursiveCte:
			origin.IsNullable = inputs[index].IsNullable || inputs[len(inputs)-len(columns)+index].IsNullable
		case *plan.Project, *plan.GroupBy, *plan.Window:
			if field, isField := operator.RemoveAlias(node.(sql.Projector).ProjectedExprs()[index]).(*expression.GetField); isField {
				*origin = inputsByName[qualifyColumn(field.Table(), field.Name())]
			} else {
				origin.IsNullable = hasOuterInput
			}
		default:
			*origin = inputsByName[qualifyColumn(column.Source, column.Name)]
		}
		origin.IsNullable = origin.IsNullable || column.Nullable
	}
	return origins
}
