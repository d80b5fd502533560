package binder

import (
	"cmp"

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
