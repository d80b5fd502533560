package syntax

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// This file expands the stars of a query with USING or NATURAL, whose columns the plan builder reorders, repeats or omits.

func needsExpansion(tree sqlparser.Statement) (isFound bool) {
	visitNodes(tree, func(node any) bool {
		join, isJoin := node.(*sqlparser.JoinTableExpr)
		query, isSelect := node.(*sqlparser.Select)
		isFound = isFound || isJoin && isNaturalJoin(join) || isSelect && hasJoinedStar(query)
		return !isFound
	})
	return isFound
}

func hasJoinedStar(query *sqlparser.Select) bool {
	if !slices.ContainsFunc(query.SelectExprs, func(selected sqlparser.SelectExpr) bool {
		_, isStar := selected.(*sqlparser.StarExpr)
		return isStar
	}) {
		return false
	}
	for part := range ListJoinParts(query.From) {
		if join, isJoin := part.(*sqlparser.JoinTableExpr); isJoin && (isNaturalJoin(join) || len(join.Condition.Using) > 0) {
			return true
		}
	}
	return false
}

// ExpandJoinedStars returns the tree to give to the plan builder, which is valid for the present tables only. It does not change tree.
//
// Only the builder knows the columns of every kind of table, so a first binding has a probe in the WHERE of each such query. The builder
// reaches it after the query's tables and before its select list, which the probe replaces.
func ExpandJoinedStars(ctx *sql.Context, catalog sql.Catalog, tree sqlparser.Statement) (sqlparser.Statement, error) {
	if definition, isDefinition := tree.(*sqlparser.DDL); isDefinition && definition.ViewSpec != nil || !needsExpansion(tree) { // see ResolveView
		return tree, nil
	}
	originalFilters := map[*sqlparser.Select]*sqlparser.Where{} // of the queries that still have a probe
	expanded := typing.RewriteSyntax(CopyTree(tree, nil), func(node any) any {
		if query, isSelect := node.(*sqlparser.Select); isSelect && hasJoinedStar(query) {
			originalFilters[query] = query.Where
		}
		return node
	})
	for query, filter := range originalFilters {
		addProbe(query, func() {
			query.Where = filter
			delete(originalFilters, query)
		})
	}
	if len(originalFilters) > 0 {
		forgetNaturalColumns(expanded)
		if _, _, err := planbuilder.New(ctx, catalog, nil).BindOnly(expanded, "", nil); err != nil && len(originalFilters) > 0 {
			return nil, err
		}
	}
	for query, filter := range originalFilters { // the builder does not bind these
		query.Where = filter
	}
	forgetNaturalColumns(expanded)
	return expanded, nil
}

// forgetNaturalColumns removes the common columns that an earlier binding has stored in each NATURAL join of root.
func forgetNaturalColumns(root sqlparser.SQLNode) {
	typing.RewriteSyntax(root, func(node any) any {
		if join, isJoin := node.(*sqlparser.JoinTableExpr); isJoin && isNaturalJoin(join) {
			join.Condition.Using = nil
		}
		return node
	})
}

// addProbe makes the binding of query expand its stars, and then call removeProbe.
func addProbe(query *sqlparser.Select, removeProbe func()) {
	var tables []sqlparser.TableExpr
	var tableQueries []sqlparser.Expr
	for part := range ListJoinParts(query.From) {
		if _, isJoin := part.(*sqlparser.JoinTableExpr); !isJoin {
			tables = append(tables, part)
			tableQueries = append(tableQueries, &sqlparser.Subquery{
				Select: &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{part}},
			})
		}
	}
	condition := typing.InjectCall("joined stars", func(ctx *sql.Context, bound ...sql.Expression) (sql.Expression, error) {
		sources := map[sqlparser.TableExpr]*namedSource{}
		for index, table := range tables {
			source := describeBoundTable(table, bound[index].(*plan.Subquery).Query.Schema(ctx))
			for _, other := range sources {
				if strings.EqualFold(other.alias, source.alias) { // an alias has no database
					source.needsDatabase, other.needsDatabase = source.DatabaseName != "", other.DatabaseName != ""
				}
			}
			sources[table] = source
		}
		from, err := joinSources(query.From, sources)
		if err != nil {
			return nil, mysql.NewSQLError(mysql.ERNonUniq, "23000", "%v", err)
		}
		query.SelectExprs = replaceStars(query.SelectExprs, from)
		removeProbe()
		return expression.NewTrue(), nil
	}, tableQueries...)
	if query.Where != nil {
		condition = &sqlparser.AndExpr{Left: condition, Right: query.Where.Expr}
	}
	query.Where = sqlparser.NewWhere(sqlparser.WhereStr, condition)
}

func describeBoundTable(table sqlparser.TableExpr, columns sql.Schema) *namedSource {
	source := &namedSource{}
	aliased, isAliased := table.(*sqlparser.AliasedTableExpr)
	for _, column := range columns {
		if source.Names, source.alias = append(source.Names, column.Name), column.Source; isAliased && aliased.As.IsEmpty() {
			source.DatabaseName = column.DatabaseSource
		}
	}
	return source
}

func joinSources(from sqlparser.TableExprs, sources map[sqlparser.TableExpr]*namedSource) (joined joinedTables, err error) {
	for _, table := range from {
		var part joinedTables
		switch table := table.(type) {
		case *sqlparser.ParenTableExpr:
			part, err = joinSources(table.Exprs, sources)
		case *sqlparser.JoinTableExpr:
			left, leftErr := joinSources(sqlparser.TableExprs{table.LeftExpr}, sources)
			right, rightErr := joinSources(sqlparser.TableExprs{table.RightExpr}, sources)
			if part = left.concatenateTables(right); isNaturalJoin(table) || len(table.Condition.Using) > 0 {
				part, _, err = mergeCommonColumns(table, left, right)
			}
			err = cmp.Or(leftErr, rightErr, err)
		default:
			part = joinSource(sources[table])
		}
		if err != nil {
			return joined, err
		}
		joined = joined.concatenateTables(part)
	}
	return joined, nil
}

// replaceStars keeps the star of an unknown table, for the plan builder to report.
func replaceStars(list sqlparser.SelectExprs, from joinedTables) (replaced sqlparser.SelectExprs) {
	for _, selected := range list {
		star, isStar := selected.(*sqlparser.StarExpr)
		if !isStar || len(from.listStarColumns(star)) == 0 {
			replaced = append(replaced, selected)
			continue
		}
		for _, column := range from.listStarColumns(star) {
			qualifier := sqlparser.TableName{Name: sqlparser.NewTableIdent(column.source.alias)}
			if column.source.needsDatabase {
				qualifier.DbQualifier = sqlparser.NewTableIdent(column.source.DatabaseName)
			}
			replaced = append(replaced, &sqlparser.AliasedExpr{Expr: &sqlparser.ColName{Qualifier: qualifier, Name: sqlparser.NewColIdent(column.name)}})
		}
	}
	return replaced
}
