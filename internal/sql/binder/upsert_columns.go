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

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/syntax"
)

// This file lets ON DUPLICATE KEY UPDATE read the columns of its SELECT's tables. The library's builder knows only the selected ones,
// and takes an alias for one of them.

// DeferredColumn is the syntax and the bound form of a name that BuildBlocks resolves.
type DeferredColumn struct {
	placeholder
	Name *sqlparser.ColName
	// isGrouped is true if the SELECT aggregates rows or is a set operation, which in MySQL hides the columns of its tables.
	isGrouped bool
	// boundType is nil unless the builder has found the column.
	boundType sql.Type
}

// Type defaults to text, which every operator accepts.
func (d *DeferredColumn) Type(*sql.Context) sql.Type {
	if d.boundType != nil {
		return d.boundType
	}
	return types.LongText
}

func (d *DeferredColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return d, nil
}

func (d *DeferredColumn) WithResolvedChildren(ctx context.Context, children []any) (any, error) {
	bound := *d
	if len(children) > 0 {
		bound.boundType = children[0].(sql.Expression).Type(ctx.(*sql.Context))
	}
	return &bound, nil
}

// deferUpsertColumns defers each name in the assignments of statement that the builder may resolve wrongly.
func deferUpsertColumns(statement sqlparser.Statement) {
	insert, isInsert := statement.(*sqlparser.Insert)
	if !isInsert || len(insert.OnDup) == 0 {
		return
	}
	source, isQuery := insert.Rows.(sqlparser.SelectStatement)
	if !isQuery {
		return
	}
	query, isSelect := source.(*sqlparser.Select)
	isGrouped := !isSelect || isGroupedQuery(query)
	deferName := func(name *sqlparser.ColName) *DeferredColumn {
		if isSelect && isBuilderColumn(insert, query, name, isGrouped) || !isSelect && !isWrittenColumn(insert, name) {
			return nil
		}
		return &DeferredColumn{placeholder: placeholder{text: sqlparser.String(name)}, Name: name, isGrouped: isGrouped}
	}
	for _, assignment := range insert.OnDup {
		deferredByName := map[*sqlparser.ColName]*DeferredColumn{}
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if name, isName := node.(*sqlparser.ColName); isName && name != nil {
				deferredByName[name] = deferName(name)
			} else if subquery, isSubquery := node.(*sqlparser.Subquery); isSubquery {
				addOuterScopes(subquery, deferName)
				return false, nil
			}
			return true, nil
		}, assignment.Expr)
		typing.RewriteSyntax(assignment, func(node any) any {
			name, _ := node.(*sqlparser.ColName)
			if deferred := deferredByName[name]; deferred == nil {
				return node
			} else if !isWrittenColumn(insert, name) {
				return typing.InjectSyntax(deferred)
			}
			return typing.InjectSyntax(deferredByName[name], &sqlparser.ColName{Qualifier: insert.Table, Name: name.Name})
		})
	}
}

// isWrittenColumn reports whether name is unqualified, and insert lists or assigns a column of that name.
func isWrittenColumn(insert *sqlparser.Insert, name *sqlparser.ColName) bool {
	return name.Qualifier.IsEmpty() && (slices.ContainsFunc(insert.Columns, name.Name.Equal) ||
		slices.ContainsFunc(insert.OnDup, func(assignment *sqlparser.AssignmentExpr) bool { return assignment.Name.Name.Equal(name.Name) }))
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
	}, query.SelectExprs, query.Having, query.OrderBy)
	return isGrouped || len(query.GroupBy) > 0
}

// isBuilderColumn reports whether the builder resolves name correctly: a variable, a qualified column of the target, or one that query can select.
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
	resolveName := func(deferred *DeferredColumn) (sql.Expression, error) {
		field, err := findNamedColumn(listInputColumns(b.ctx, source), deferred.Name)
		alias := findSelectedAlias(source, deferred.Name)
		if own, ownErr := findNamedColumn(listInputColumns(b.ctx, insert.Destination), deferred.Name); ownErr == nil {
			if alias != nil && !deferred.isGrouped && !sql.ErrColumnNotFound.Is(err) {
				return nil, sql.ErrAmbiguousColumnOrAliasName.New(deferred.text)
			}
			return own, nil
		} else if alias != nil && (deferred.isGrouped || sql.ErrColumnNotFound.Is(err) || err == nil && isAliasOf(alias, field)) {
			return expression.NewGetField(int(alias.Id()), alias.Type(b.ctx), alias.Name(), true), nil
		} else if err != nil {
			return nil, err
		}
		extended, err := appendSelected(b.ctx, source, field)
		if err == nil {
			source = extended
		}
		return field, err
	}
	resolved, _, err := transform.OneNodeExpressions(b.ctx, insert, func(_ *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch part := part.(type) {
		case *DeferredColumn:
			column, err := resolveName(part)
			return column, transform.NewTree, err
		case *plan.Subquery:
			subquery := b.removeOuterScopes(part, resolveName)
			return subquery, transform.TreeIdentity(subquery == part), nil
		}
		return part, transform.SameTree, nil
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
