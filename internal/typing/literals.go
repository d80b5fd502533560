package typing

import (
	"bytes"
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ProtectLiteral returns a fractional literal as COALESCE(literal), and any other operand unchanged. The plan
// builder rounds a literal to the scale of a column that it is compared with, so that fee = 1.499 would find
// 1.50. Align removes the call.
func ProtectLiteral(operand sqlparser.Expr) sqlparser.Expr {
	if literal, ok := operand.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.FloatVal && bytes.ContainsRune(literal.Val, '.') {
		return &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("coalesce"), Exprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: literal}}}
	}
	return operand
}

// ProtectBindings returns the literals of a statement's parameters after ProtectLiteral.
func ProtectBindings(literals map[string]sqlparser.Expr) map[string]sqlparser.Expr {
	protected := make(map[string]sqlparser.Expr, len(literals))
	for name, literal := range literals {
		protected[name] = ProtectLiteral(literal)
	}
	return protected
}

// getProtectedLiteral returns the literal in a result of ProtectLiteral, or nil.
func getProtectedLiteral(call *function.Coalesce) sql.Expression {
	if arguments := call.Children(); len(arguments) == 1 && IsLiteral(arguments[0]) {
		return arguments[0]
	}
	return nil
}

// NewParser returns the parser for the text of any expression that Align will see.
func NewParser() sql.Parser { return protectingParser{sql.NewMysqlParser()} }

// protectingParser applies ProtectLiteral to the comparisons of statements and of the views that they read,
// and resolveTimeTypes to their column definitions.
type protectingParser struct{ sql.Parser }

func (p protectingParser) Parse(ctx *sql.Context, query string, allowsMore bool) (sqlparser.Statement, string, string, error) {
	statement, parsedText, remainder, err := p.Parser.Parse(ctx, query, allowsMore)
	return protectComparisons(statement), parsedText, remainder, err
}

func (p protectingParser) ParseWithOptions(
	ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	statement, parsedText, remainder, err := p.Parser.ParseWithOptions(ctx, query, delimiter, allowsMore, options)
	return protectComparisons(statement), parsedText, remainder, err
}

func protectComparisons(statement sqlparser.Statement) sqlparser.Statement {
	visited := sqlparser.SQLNode(statement)
	if definition, ok := statement.(*sqlparser.DDL); ok && definition.ViewSpec != nil {
		visited = definition.ViewSpec.ViewExpr
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *sqlparser.DDL:
			resolveTimeTypes(node)
			return false, nil // a CHECK or default is stored as the text of its plan
		case *sqlparser.ComparisonExpr:
			node.Left, node.Right = ProtectLiteral(node.Left), ProtectLiteral(node.Right)
		}
		return true, nil
	}, visited)
	return statement
}
