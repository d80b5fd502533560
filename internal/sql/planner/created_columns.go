package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/expression"
)

// widenCreatedColumns corrects the columns that CREATE TABLE takes from its query. An outer join can make any of them
// NULL, and an integer expression keeps the type that it had before alignment narrowed it to its values.
// A default is that of the selected column, which the library looks up by its position among those that the query reads.
func widenCreatedColumns(resolve analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		creation, isCreation := root.(*plan.CreateTable)
		if !isCreation || creation.Select() == nil {
			return resolve(ctx, a, root, scope, selector, flags)
		}
		selected, origins := creation.Select().Schema(ctx), traceColumns(ctx, creation.Select())
		hasOuterJoin := containsNode(creation.Select(), func(node sql.Node) bool {
			join, isJoin := node.(*plan.JoinNode)
			return isJoin && !join.Op.IsInner() && !join.Op.IsCross()
		})
		resolved, identity, err := resolve(ctx, a, root, scope, selector, flags)
		if err != nil {
			return nil, identity, err
		}
		for _, column := range resolved.(*plan.TableCopier).Destination.(*plan.CreateTable).PkSchema().Schema {
			position := selected.IndexOfColName(column.Name)
			if position < 0 || creation.PkSchema().IndexOfColName(column.Name) >= 0 {
				continue
			}
			column.Default = findCopiedDefault(origins[position], origins, selected)
			if origin := origins[position]; origin.IsStored {
				column.OnUpdate, column.Comment = origin.storedColumn.OnUpdate, origin.storedColumn.Comment
			}
			column.Nullable = column.Nullable || hasOuterJoin && !column.PrimaryKey
			if bound := selected[position].Type; types.IsSigned(bound) && types.IsSigned(column.Type) &&
				bound.MaxTextResponseByteLength(ctx) > column.Type.MaxTextResponseByteLength(ctx) {
				column.Type = bound
			}
		}
		return resolved, identity, nil
	}
}

// findCopiedDefault returns the default of origin, unless it reads a column that the query does not select under its own name.
func findCopiedDefault(origin ColumnOrigin, origins []ColumnOrigin, selected sql.Schema) *sql.ColumnDefaultValue {
	if !origin.IsStored || origin.Column.Default == nil {
		return nil
	}
	template, err := expression.Parse(origin.Column.Default.Expr.String())
	if err != nil || slices.ContainsFunc(template.ColumnNames, func(name string) bool {
		position := selected.IndexOfColName(name)
		return position < 0 || origins[position].Column == nil || origins[position].TableAlias != origin.TableAlias ||
			!strings.EqualFold(origins[position].Column.Name, name)
	}) {
		return nil
	}
	return origin.Column.Default
}
