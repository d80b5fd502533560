package binder

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// hideMatches replaces each MATCH ... AGAINST of statement, for which the library's builder would need tables of index entries.
func hideMatches(statement sqlparser.Statement, databaseName string) sqlparser.Statement {
	clauses := map[*sqlparser.MatchExpr]*backend.MatchClause{}
	getClause := func(match *sqlparser.MatchExpr) *backend.MatchClause {
		if clauses[match] == nil {
			clauses[match] = &backend.MatchClause{IsBoolean: match.Option == sqlparser.BooleanModeStr}
		}
		return clauses[match]
	}
	describeMatches := func(query any, from sqlparser.TableExprs, where *sqlparser.Where) {
		typing.RewriteSyntax(query, func(node any) any {
			if match, isMatch := node.(*sqlparser.MatchExpr); isMatch {
				getClause(match).Sources = append(getClause(match).Sources, listMatchSources(from, databaseName)...)
			}
			return node
		})
		_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			switch node := node.(type) {
			case *sqlparser.Where, *sqlparser.AndExpr, *sqlparser.OrExpr, *sqlparser.NotExpr, *sqlparser.ParenExpr:
				return true, nil
			case *sqlparser.MatchExpr:
				getClause(node).IsCondition = true
			}
			return false, nil
		}, where)
	}
	typing.RewriteSyntax(statement, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.Select:
			describeMatches(node, node.From, node.Where)
		case *sqlparser.Update:
			describeMatches(node, node.TableExprs, node.Where)
		case *sqlparser.Delete:
			describeMatches(node, node.TableExprs, node.Where)
		}
		return node
	})
	return typing.RewriteSyntax(statement, func(node any) any {
		if match, isMatch := node.(*sqlparser.MatchExpr); isMatch {
			columns, _ := listArguments(match.Columns) // no index matches a star
			return typing.InjectCall("match"+match.Option, getClause(match).Build, append(columns, match.Expr)...)
		}
		return node
	})
}

func listMatchSources(from sqlparser.TableExprs, databaseName string) (sources []backend.MatchSource) {
	for table := range syntax.ListTables(from) {
		if name, isNamed := table.Expr.(sqlparser.TableName); isNamed {
			sources = append(sources, backend.MatchSource{
				TableName: backend.TableName{Database: cmp.Or(name.DbQualifier.String(), databaseName), Name: name.Name.String()}, Alias: syntax.GetAlias(table),
			})
		}
	}
	return sources
}

// orderByRelevance adds MySQL's implicit ORDER BY to each query of statement that has a natural-language MATCH as a condition, and whose order
// has an effect.
func orderByRelevance(statement sqlparser.Statement) {
	ordered, _ := statement.(*sqlparser.Select)
	typing.RewriteSyntax(statement, func(node any) any {
		query, isSelect := node.(*sqlparser.Select)
		if !isSelect || query != ordered && query.Limit == nil || query.Where == nil || len(query.OrderBy) > 0 {
			return node
		}
		if match := findRequiredMatch(query.Where.Expr); match != nil && len(query.GroupBy) == 0 && query.Having == nil && !hasAggregate(query) {
			if key := qualifyMatch(match, query); key != nil {
				query.OrderBy = sqlparser.OrderBy{{Expr: key, Direction: sqlparser.DescScr}}
			}
		}
		return node
	})
}

// findRequiredMatch returns the first natural-language MATCH of which condition requires a positive relevance, or nil.
func findRequiredMatch(condition sqlparser.Expr) *sqlparser.MatchExpr {
	switch condition := condition.(type) {
	case *sqlparser.ParenExpr:
		return findRequiredMatch(condition.Expr)
	case *sqlparser.AndExpr:
		return cmp.Or(findRequiredMatch(condition.Left), findRequiredMatch(condition.Right))
	case *sqlparser.ComparisonExpr:
		if match, isMatch := condition.Left.(*sqlparser.MatchExpr); isMatch && strings.HasPrefix(condition.Operator, sqlparser.GreaterThanStr) {
			return findRequiredMatch(match)
		}
	case *sqlparser.MatchExpr:
		if condition.Option != sqlparser.BooleanModeStr {
			return condition
		}
	}
	return nil
}

// qualifyMatch returns a copy of match in which no column can be taken for an alias of the select list of query. It returns nil if one can,
// and query has several tables.
func qualifyMatch(match *sqlparser.MatchExpr, query *sqlparser.Select) *sqlparser.MatchExpr {
	match = syntax.CopyTree(match, nil)
	columns, _ := listArguments(match.Columns)
	for _, column := range columns {
		name, isName := column.(*sqlparser.ColName)
		if !isName || !name.Qualifier.IsEmpty() || !slices.ContainsFunc(query.SelectExprs, func(selected sqlparser.SelectExpr) bool {
			aliased, isExpression := selected.(*sqlparser.AliasedExpr)
			return isExpression && aliased.As.Equal(name.Name)
		}) {
			continue
		}
		tables := slices.Collect(syntax.ListTables(query.From))
		if len(tables) != 1 {
			return nil
		}
		name.Qualifier.Name = sqlparser.NewTableIdent(syntax.GetAlias(tables[0]))
	}
	return match
}
