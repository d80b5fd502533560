package binder

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sqlengine/syntax"
	"meshdb/internal/typing"
)

// This file lets ON DUPLICATE KEY UPDATE read the columns of its SELECT's tables. The library's builder knows only the selected ones,
// and takes an alias for one of them.

// DeferredColumn is the syntax and the bound form of a name that BuildBlocks resolves.
type DeferredColumn struct {
	placeholder
	Name *sqlparser.ColName
	// isGrouped is true if the SELECT aggregates rows, which in MySQL hides the columns of its tables.
	isGrouped bool
}

// Type is text, which every operator accepts.
func (*DeferredColumn) Type(*sql.Context) sql.Type { return types.LongText }

func (d *DeferredColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return d, nil
}

func (d *DeferredColumn) WithResolvedChildren(context.Context, []any) (any, error) { return d, nil }

// deferUpsertColumns replaces each name in the assignments of statement, outside their subqueries, that the builder may not find.
func deferUpsertColumns(statement sqlparser.Statement) {
	insert, isInsert := statement.(*sqlparser.Insert)
	if !isInsert {
		return
	}
	query, isSelect := insert.Rows.(*sqlparser.Select)
	if !isSelect {
		return
	}
	isGrouped := isGroupedQuery(query)
	for _, assignment := range insert.OnDup {
		var names []*sqlparser.ColName
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if name, isName := node.(*sqlparser.ColName); isName && name != nil && !isBuilderColumn(insert, query, name, isGrouped) {
				names = append(names, name)
			}
			_, isSubquery := node.(*sqlparser.Subquery)
			return !isSubquery, nil
		}, assignment.Expr)
		typing.RewriteSyntax(assignment, func(node any) any {
			if name, isName := node.(*sqlparser.ColName); isName && slices.Contains(names, name) {
				return typing.InjectSyntax(&DeferredColumn{placeholder{text: sqlparser.String(name)}, name, isGrouped})
			}
			return node
		})
	}
}

func isGroupedQuery(query *sqlparser.Select) (isGrouped bool) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *sqlparser.FuncExpr:
			isGrouped = isGrouped || node.IsAggregate() && node.Over == nil
		case *sqlparser.GroupConcatExpr:
			isGrouped = true
		case *sqlparser.Subquery:
			return false, nil
		}
		return true, nil
	}, query.SelectExprs)
	return isGrouped || len(query.GroupBy) > 0
}

// isBuilderColumn reports whether the builder resolves name correctly: a variable, a column that insert writes, or one that query can select.
func isBuilderColumn(insert *sqlparser.Insert, query *sqlparser.Select, name *sqlparser.ColName, isGrouped bool) bool {
	table := name.Qualifier.Name.String()
	hasTable := func(other sqlparser.TableName) bool {
		return table == "" || other.IsEmpty() || strings.EqualFold(table, other.Name.String())
	}
	if strings.HasPrefix(table+name.Name.String(), "@") || strings.EqualFold(table, insert.Table.Name.String()) {
		return true
	} else if table == "" && (isGrouped || slices.ContainsFunc(query.SelectExprs, func(selected sqlparser.SelectExpr) bool {
		aliased, isAliased := selected.(*sqlparser.AliasedExpr)
		return isAliased && aliased.As.Equal(name.Name)
	})) {
		return false
	} else if table == "" && (slices.ContainsFunc(insert.Columns, name.Name.Equal) ||
		slices.ContainsFunc(insert.OnDup, func(assignment *sqlparser.AssignmentExpr) bool { return assignment.Name.Name.Equal(name.Name) })) {
		return true
	}
	return slices.ContainsFunc(query.SelectExprs, func(selected sqlparser.SelectExpr) bool {
		switch selected := selected.(type) {
		case *sqlparser.StarExpr:
			return hasTable(selected.TableName)
		case *sqlparser.AliasedExpr:
			column, isColumn := selected.Expr.(*sqlparser.ColName)
			return isColumn && selected.As.IsEmpty() && column.Name.Equal(name.Name) && hasTable(column.Qualifier)
		}
		return false
	})
}

// resolveUpsertColumns replaces each DeferredColumn by a column of the table, of the query's FROM, which it appends to the
// select list, or of that list.
func (b *statementBuilder) resolveUpsertColumns(insert *plan.InsertInto) *plan.InsertInto {
	if !insert.OnDupExprs.HasUpdates() {
		return insert
	}
	source := insert.Source
	resolved, _, err := transform.OneNodeExpressions(b.ctx, insert, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		deferred, isDeferred := part.(*DeferredColumn)
		if !isDeferred {
			return part, transform.SameTree, nil
		}
		field, err := findNamedColumn(listInputColumns(ctx, source), deferred.Name)
		alias := findSelectedAlias(source, deferred.Name)
		if own, ownErr := findNamedColumn(listInputColumns(ctx, insert.Destination), deferred.Name); ownErr == nil {
			if alias != nil && !deferred.isGrouped && !sql.ErrColumnNotFound.Is(err) {
				return nil, transform.SameTree, sql.ErrAmbiguousColumnOrAliasName.New(deferred.text)
			}
			return own, transform.NewTree, nil
		} else if alias != nil && (deferred.isGrouped || sql.ErrColumnNotFound.Is(err) || err == nil && isAliasOf(alias, field)) {
			return expression.NewGetField(int(alias.Id()), alias.Type(ctx), alias.Name(), true), transform.NewTree, nil
		} else if err != nil {
			return nil, transform.SameTree, err
		}
		source, err = appendSelected(ctx, source, field)
		return field, transform.NewTree, err
	})
	if b.recordError(err) || resolved == sql.Node(insert) {
		return insert
	}
	return resolved.(*plan.InsertInto).WithSource(source)
}

// findSelectedAlias returns nil unless name is an alias in the select list of query.
func findSelectedAlias(query sql.Node, name *sqlparser.ColName) *expression.Alias {
	switch query := query.(type) {
	case *plan.Limit, *plan.Offset, *plan.Distinct:
		return findSelectedAlias(query.Children()[0], name)
	case *plan.Project:
		for _, selected := range query.Projections {
			if alias, isAlias := selected.(*expression.Alias); isAlias && name.Qualifier.IsEmpty() && name.Name.EqualString(alias.Name()) {
				return alias
			}
		}
	}
	return nil
}

func isAliasOf(alias *expression.Alias, column *expression.GetField) bool {
	selected, isColumn := alias.Child.(*expression.GetField)
	return isColumn && selected.Id() == column.Id()
}

func findNamedColumn(columns []inputColumn, name *sqlparser.ColName) (*expression.GetField, error) {
	isMatch := func(written, actual string) bool { return written == "" || strings.EqualFold(written, actual) }
	columns = slices.DeleteFunc(columns, func(column inputColumn) bool {
		return !name.Name.EqualString(column.field.Name()) || !isMatch(name.Qualifier.Name.String(), column.field.Table()) ||
			!isMatch(name.Qualifier.DbQualifier.String(), column.field.Database())
	})
	switch len(columns) {
	case 0:
		return nil, sql.ErrColumnNotFound.New(sqlparser.String(name))
	case 1:
		return columns[0].field, nil
	default:
		return nil, sql.ErrAmbiguousColumnOrAliasName.New(sqlparser.String(name))
	}
}

// appendSelected adds field to the select list of query.
func appendSelected(ctx *sql.Context, query sql.Node, field *expression.GetField) (sql.Node, error) {
	switch query := query.(type) {
	case *plan.Limit, *plan.Offset:
		child, err := appendSelected(ctx, query.Children()[0], field)
		if err != nil {
			return nil, err
		}
		return query.WithChildren(ctx, child)
	case *plan.Project:
		if hidden, _ := findClauses(query); hidden == nil || !hidden.isDistinct {
			return plan.NewProject(ctx, append(slices.Clone(query.Projections), field), query.Child), nil
		}
	case *plan.Distinct:
	default: // the builder has dropped a select list that has every column
		return query, nil
	}
	return nil, syntax.NewUnsupportedError("a column in ON DUPLICATE KEY UPDATE that SELECT DISTINCT omits", "select from a derived table that has it")
}
