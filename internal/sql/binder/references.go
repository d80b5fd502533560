package binder

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/typing"
)

// This file finds and replaces the references of an expression to the columns of its query, also inside subqueries.

// replacer returns the replacement of an expression, or nil to visit its children. isOuter reports whether a column
// comes from outside the subqueries that enclose the expression; it is nil outside any subquery.
type replacer func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression

// replaceExpressions applies replace from the root down.
func (b *statementBuilder) replaceExpressions(root sql.Expression, replace replacer) sql.Expression {
	return b.replaceBelow(root, nil, replace)
}

func (b *statementBuilder) replaceBelow(root sql.Expression, isOuter func(sql.ColumnId) bool, replace replacer) sql.Expression {
	if root == nil {
		return nil
	} else if replaced := replace(root, isOuter); replaced != nil {
		return replaced
	}
	if subquery, ok := root.(*plan.Subquery); ok && !subquery.Correlated().Empty() {
		query, correlated := b.replaceInQuery(subquery.Query, subquery.Correlated(), isOuter, replace)
		return subquery.WithQuery(query).WithCorrelated(correlated)
	}
	return b.mapChildren(root, func(child sql.Expression) sql.Expression { return b.replaceBelow(child, isOuter, replace) })
}

// replaceInQuery also returns the new set of the outer columns that query refers to.
func (b *statementBuilder) replaceInQuery(
	query sql.Node, correlated sql.ColSet, isOuter func(sql.ColumnId) bool, replace replacer,
) (_ sql.Node, newCorrelated sql.ColSet) {
	if isOuter == nil {
		isOuter = correlated.Contains
	}
	recording := func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression {
		replaced := replace(candidate, isOuter)
		if field, isField := candidate.(*expression.GetField); replaced != nil {
			for _, column := range ListColumns(b.ctx, replaced) {
				newCorrelated.Add(column.Id())
			}
		} else if isField && correlated.Contains(field.Id()) {
			newCorrelated.Add(field.Id())
		}
		return replaced
	}
	var visit func(sql.Node) sql.Node
	visit = func(node sql.Node) sql.Node {
		if derived, ok := node.(*plan.SubqueryAlias); ok {
			child, derivedCorrelated := b.replaceInQuery(derived.Child, derived.Correlated, isOuter, recording)
			return derived.WithChild(child).WithCorrelated(derivedCorrelated)
		}
		return b.mapNode(node, visit, func(held sql.Expression) sql.Expression { return b.replaceBelow(held, isOuter, recording) })
	}
	query = visit(query)
	return query, newCorrelated
}

// ListColumns returns the references of root to the columns of its own and the enclosing queries.
func ListColumns(ctx *sql.Context, root sql.Expression) (columns []*expression.GetField) {
	(&statementBuilder{ctx: ctx}).replaceExpressions(root, func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression {
		if field, ok := candidate.(*expression.GetField); ok && (isOuter == nil || isOuter(field.Id())) {
			columns = append(columns, field)
		}
		return nil
	})
	return columns
}

// mapElements applies change to each element, and returns nil if all stay the same.
func mapElements[Element any](elements []Element, change func(Element) Element) (changed []Element) {
	for i, element := range elements {
		if result := change(element); !typing.IsIdentical(result, element) {
			if changed == nil {
				changed = slices.Clone(elements)
			}
			changed[i] = result
		}
	}
	return changed
}

func (b *statementBuilder) mapChildren(parent sql.Expression, change func(sql.Expression) sql.Expression) sql.Expression {
	children := mapElements(parent.Children(), change)
	if children == nil {
		return parent
	}
	changed, err := parent.WithChildren(b.ctx, children...)
	if b.recordError(err) {
		return parent
	} else if alias, isAlias := parent.(*expression.Alias); isAlias {
		return changed.(*expression.Alias).WithId(alias.Id())
	}
	return changed
}

func (b *statementBuilder) mapNode(node sql.Node, changeChild func(sql.Node) sql.Node, changeExpression func(sql.Expression) sql.Expression) sql.Node {
	if children := mapElements(node.Children(), changeChild); children != nil {
		if changed, err := node.WithChildren(b.ctx, children...); !b.recordError(err) {
			node = changed
		}
	}
	if holder, ok := node.(sql.Expressioner); ok {
		if expressions := mapElements(holder.Expressions(), changeExpression); expressions != nil {
			if changed, err := holder.WithExpressions(b.ctx, expressions...); !b.recordError(err) {
				node = changed
			}
		}
	}
	return node
}

// areEquivalent reports whether two expressions of one query are written alike, and so have one value in each row.
func areEquivalent(left, right sql.Expression) bool {
	if reflect.TypeOf(left) != reflect.TypeOf(right) {
		return false
	}
	switch left := left.(type) {
	case *expression.GetField:
		return left.Id() == right.(*expression.GetField).Id()
	case *expression.Literal:
		return left.String() == right.String()
	case *plan.Subquery, *function.Rand, *function.UUIDFunc:
		return left == right
	default:
		return slices.EqualFunc(left.Children(), right.Children(), areEquivalent) && strings.EqualFold(left.String(), right.String())
	}
}

func findEquivalent(list []sql.Expression, target sql.Expression) (index int) {
	return slices.IndexFunc(list, func(listed sql.Expression) bool { return areEquivalent(listed, target) })
}

// inputColumn is a column of a query's FROM.
type inputColumn struct {
	field        *expression.GetField
	isPrimaryKey bool
	// isRecursive is true for a recursive table, whose references the library resolves by name alone.
	isRecursive bool
}

func listInputColumns(ctx *sql.Context, input sql.Node) (columns []inputColumn) {
	table, isTable := input.(plan.TableIdNode)
	if !isTable {
		for _, child := range input.Children() {
			columns = append(columns, listInputColumns(ctx, child)...)
		}
		return columns
	}
	if alias, isAlias := table.(*plan.TableAlias); isAlias {
		input = alias.Child
	}
	_, isRecursive := input.(*plan.RecursiveTable)
	id, ok := table.Columns().Next(1)
	for _, column := range table.Schema(ctx) {
		if ok {
			field := expression.NewGetFieldWithTable(int(id), int(table.Id()), column.Type, column.DatabaseSource, table.Name(), column.Name, true)
			columns = append(columns, inputColumn{field, column.PrimaryKey, isRecursive})
			id, ok = table.Columns().Next(id + 1)
		}
	}
	return columns
}

// ListTableColumns returns a reference to each column of table.
func ListTableColumns(ctx *sql.Context, table plan.TableIdNode) (fields []sql.Expression) {
	for _, column := range listInputColumns(ctx, table) {
		fields = append(fields, column.field)
	}
	return fields
}
