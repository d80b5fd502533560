package typing

import (
	"bytes"
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// NewParser returns the parser for the text of any expression that Align will see. It corrects what the plan
// builder would get wrong before that.
func NewParser() sql.Parser { return correctingParser{sql.NewMysqlParser()} }

type correctingParser struct{ sql.Parser }

func (p correctingParser) Parse(ctx *sql.Context, query string, allowsMore bool) (sqlparser.Statement, string, string, error) {
	statement, parsedText, remainder, err := p.Parser.Parse(ctx, query, allowsMore)
	return correctStatement(statement), parsedText, remainder, err
}

func (p correctingParser) ParseSimple(query string) (sqlparser.Statement, error) {
	statement, err := p.Parser.ParseSimple(query)
	return correctStatement(statement), err
}

func (p correctingParser) ParseWithOptions(
	ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	statement, parsedText, remainder, err := p.Parser.ParseWithOptions(ctx, query, delimiter, allowsMore, options)
	return correctStatement(statement), parsedText, remainder, err
}

func correctStatement(statement sqlparser.Statement) sqlparser.Statement {
	_ = sqlparser.Walk(correctNode, statement) // correctNode never fails
	return statement
}

// correctNode must keep the text of a scalar expression, because a CHECK or default is stored as that of its plan.
func correctNode(node sqlparser.SQLNode) (bool, error) {
	switch node := node.(type) {
	case *sqlparser.DDL:
		resolveTimeTypes(node)
		return true, sqlparser.Walk(correctNode, listStoredExpressions(node.TableSpec)...)
	case *sqlparser.ComparisonExpr:
		node.Left, node.Right = ProtectLiteral(node.Left), ProtectLiteral(node.Right)
	case *sqlparser.BinaryExpr:
		node.Left, node.Right = expandAverage(node.Left), expandAverage(node.Right)
	case *sqlparser.FuncExpr:
		if (node.Name.EqualString("round") || node.Name.EqualString("truncate")) && len(node.Exprs) > 0 {
			if argument, ok := node.Exprs[0].(*sqlparser.AliasedExpr); ok {
				argument.Expr = expandAverage(argument.Expr)
			}
		}
	case *sqlparser.ConvertExpr:
		// go-mysql-server takes a scale of zero for no limit.
		if target := node.Type; strings.EqualFold(target.Type, "decimal") && (target.Scale == nil || string(target.Scale.Val) == "0") {
			node.Expr = injectWrapper(node.Expr, func(operand sql.Expression) sql.Expression { return &wholeNumber{operand} })
		}
	}
	return true, nil
}

// listStoredExpressions returns the expressions of a table's definition, which Walk skips.
func listStoredExpressions(table *sqlparser.TableSpec) (expressions []sqlparser.SQLNode) {
	if table == nil {
		return nil
	}
	for _, column := range table.Columns {
		expressions = append(expressions, column.Type.Default, column.Type.GeneratedExpr)
	}
	for _, constraint := range table.Constraints {
		if check, ok := constraint.Details.(*sqlparser.CheckConstraintDefinition); ok {
			expressions = append(expressions, check.Expr)
		}
	}
	return expressions
}

// expandAverage returns AVG(x) as SUM(x) / COUNT(x), and any other operand unchanged. In MySQL, arithmetic and
// ROUND see more digits of an average than its type has, as they do of a quotient.
func expandAverage(operand sqlparser.Expr) sqlparser.Expr {
	switch operand := operand.(type) {
	case *sqlparser.ParenExpr:
		operand.Expr = expandAverage(operand.Expr)
	case *sqlparser.FuncExpr:
		if operand.Name.EqualString("avg") {
			sum, count := *operand, *operand
			sum.Name, count.Name = sqlparser.NewColIdent("sum"), sqlparser.NewColIdent("count")
			return &sqlparser.ParenExpr{Expr: &sqlparser.BinaryExpr{Left: &sum, Operator: sqlparser.DivStr, Right: &count}}
		}
	}
	return operand
}

// ProtectLiteral hides a fractional literal from the plan builder, and returns any other operand unchanged. The
// builder rounds a literal to the scale of a column that it is compared with, so that fee = 1.499 would find 1.50.
func ProtectLiteral(operand sqlparser.Expr) sqlparser.Expr {
	if literal, ok := operand.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.FloatVal && bytes.ContainsRune(literal.Val, '.') {
		return injectWrapper(literal, func(built sql.Expression) sql.Expression { return &protectedLiteral{built} })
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

// protectedLiteral is a literal until Align unwraps it.
type protectedLiteral struct{ sql.Expression }

func (p *protectedLiteral) Children() []sql.Expression { return []sql.Expression{p.Expression} }

func (p *protectedLiteral) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &protectedLiteral{children[0]}, nil
}

// injectWrapper returns syntax with the text of operand, whose plan is the result of wrap.
func injectWrapper(operand sqlparser.Expr, wrap func(sql.Expression) sql.Expression) sqlparser.Expr {
	return sqlparser.InjectedExpr{
		Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}, Expression: injectedWrapper{operand, wrap}, Children: sqlparser.Exprs{operand},
	}
}

type injectedWrapper struct {
	operand sqlparser.Expr
	wrap    func(sql.Expression) sql.Expression
}

func (w injectedWrapper) String() string { return sqlparser.String(w.operand) }

func (w injectedWrapper) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	return w.wrap(children[0].(sql.Expression)), nil
}
