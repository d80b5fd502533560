package typing

import (
	"bytes"
	"context"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/value"
)

// NewParser returns the parser for the text of a stored expression.
func NewParser() sql.Parser {
	return ParseFunc(func(
		ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
	) (sqlparser.Statement, string, string, error) {
		statement, parsedText, remainder, err := sql.NewMysqlParser().ParseWithOptions(ctx, query, delimiter, allowsMore, options)
		return RewriteSyntax(CorrectSyntax(statement), injectFractionalSeconds), parsedText, remainder, err
	})
}

// injectFractionalSeconds replaces a call of TIME_TO_SEC by one of fractionalSeconds.
func injectFractionalSeconds(node any) any {
	if call, isCall := node.(*sqlparser.FuncExpr); isCall && call.Name.EqualString("time_to_sec") && len(call.Exprs) == 1 {
		if argument, isExpression := call.Exprs[0].(*sqlparser.AliasedExpr); isExpression {
			return InjectCall("time_to_sec", buildFractionalSeconds, argument.Expr)
		}
	}
	return node
}

// CorrectSyntax prepares a statement for the plan builder and Align.
func CorrectSyntax(statement sqlparser.Statement) sqlparser.Statement {
	return RewriteSyntax(statement, correctNode)
}

// correctNode corrects what the plan builder would get wrong.
func correctNode(node any) any {
	switch node := node.(type) {
	case *sqlparser.DDL:
		resolveColumnTypes(node)
	case *sqlparser.Insert:
		resolveInsertedValues(node)
	case *sqlparser.Select:
		for _, selected := range node.SelectExprs {
			convertBitLiteral(selected)
		}
		if node.Into != nil {
			wrapAssignedValues(node.SelectExprs)
		}
	case *sqlparser.ComparisonExpr:
		node.Left, node.Right = ProtectLiteral(node.Left), ProtectLiteral(node.Right)
		if subquery := findEnclosedSubquery(node.Right); subquery != nil && (node.Operator == sqlparser.InStr || node.Operator == sqlparser.NotInStr) {
			node.Right = subquery
		}
	case *sqlparser.BinaryExpr:
		node.Left, node.Right = expandAverage(node.Left), expandAverage(node.Right)
	case *sqlparser.UnaryExpr:
		if node.Operator == sqlparser.TildaStr {
			allBits := sqlparser.NewIntVal(strconv.AppendUint(nil, math.MaxUint64, 10))
			return &sqlparser.ParenExpr{Expr: &sqlparser.BinaryExpr{Left: node.Expr, Operator: sqlparser.BitXorStr, Right: allBits}}
		} else if literal, ok := node.Expr.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.HexVal && strings.HasPrefix(node.Operator, "_") {
			if decoded, err := literal.HexDecode(); err == nil { // the builder would leave it binary under a character set
				node.Expr = sqlparser.NewStrVal(decoded)
			}
		}
	case *sqlparser.FuncExpr:
		for index, argument := range node.Exprs {
			if defined := definitions[node.Name.Lowered()]; defined != nil && strings.IndexByte("esx", getParameter(defined.parameters, index)) >= 0 {
				convertBitLiteral(argument)
			}
		}
		if node.Name.EqualString("unix_timestamp") && len(node.Exprs) == 1 {
			convertArgumentToDatetime(node.Exprs[0])
		}
		if (node.Name.EqualString("round") || node.Name.EqualString("truncate")) && len(node.Exprs) > 0 {
			if argument, ok := node.Exprs[0].(*sqlparser.AliasedExpr); ok {
				argument.Expr = expandAverage(argument.Expr)
			}
		}
	case *sqlparser.CharExpr:
		return injectDecodedChar(node)
	case *sqlparser.ConvertUsingExpr:
		return injectCharacterSetConversion(node.Expr, node.Type)
	case *sqlparser.ConvertExpr:
		node.Expr = expandAverage(node.Expr)
		return injectCharacterSetCast(node)
	}
	return node
}

// findEnclosedSubquery returns the subquery that operand is inside any number of parentheses, or nil. After IN, it is the
// list itself, and not its only element.
func findEnclosedSubquery(operand sqlparser.Expr) *sqlparser.Subquery {
	if list, isList := operand.(sqlparser.ValTuple); isList && len(list) == 1 {
		return findEnclosedSubquery(list[0])
	} else if enclosed, isEnclosed := operand.(*sqlparser.ParenExpr); isEnclosed {
		return findEnclosedSubquery(enclosed.Expr)
	}
	subquery, _ := operand.(*sqlparser.Subquery)
	return subquery
}

// convertBitLiteral replaces listed by x'41' if it is b'1000001', which the plan builder would make a number.
func convertBitLiteral(listed sqlparser.SelectExpr) {
	if aliased, isExpression := listed.(*sqlparser.AliasedExpr); isExpression {
		if literal, isLiteral := aliased.Expr.(*sqlparser.SQLVal); isLiteral && literal.Type == sqlparser.BitVal {
			number, _ := new(big.Int).SetString("0"+string(literal.Val), 2)
			aliased.Expr = sqlparser.NewHexVal(hex.AppendEncode(nil, number.FillBytes(make([]byte, (len(literal.Val)+7)/8))))
		}
	}
}

// resolveColumnTypes keeps the attributes that go-mysql-server drops from the columns that definition declares.
func resolveColumnTypes(definition *sqlparser.DDL) {
	if definition.TableSpec != nil {
		for _, column := range definition.TableSpec.Columns {
			value.ResolveTimeType(&column.Type)
			value.ResolveNumberType(&column.Type)
		}
	}
}

// wrapAssignedValues marks the values of SELECT ... INTO for ConvertForUserVariable.
func wrapAssignedValues(selected sqlparser.SelectExprs) {
	for _, listed := range selected {
		if aliased, ok := listed.(*sqlparser.AliasedExpr); ok {
			aliased.Expr = InjectCall("variable value", func(_ *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
				return &variableValue{operands[0]}, nil
			}, aliased.Expr)
		}
	}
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

// ProtectLiteral hides a fractional or binary literal from the plan builder, and returns any other operand unchanged. The
// builder rounds a literal to the scale of a column that it is compared with, so that fee = 1.499 would find 1.50, and
// takes bytes for the UTF-8 of a LONGTEXT column.
func ProtectLiteral(operand sqlparser.Expr) sqlparser.Expr {
	introduced, hasIntroducer := operand.(*sqlparser.UnaryExpr)
	if literal, ok := operand.(*sqlparser.SQLVal); hasIntroducer && introduced.Operator == sqlparser.UBinaryStr ||
		ok && (literal.Type == sqlparser.HexVal || literal.Type == sqlparser.FloatVal && bytes.ContainsRune(literal.Val, '.')) {
		return injectWrapper(operand, func(built sql.Expression) sql.Expression { return &protectedLiteral{built} })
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
	return InjectSyntax(injectedWrapper{operand, wrap}, operand)
}

type injectedWrapper struct {
	operand sqlparser.Expr
	wrap    func(sql.Expression) sql.Expression
}

func (w injectedWrapper) String() string { return sqlparser.String(w.operand) }

func (w injectedWrapper) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	return w.wrap(children[0].(sql.Expression)), nil
}
