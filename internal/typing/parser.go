package typing

import (
	"bytes"
	"context"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/value"
)

// NewParser returns the parser for the text of any expression that Align will see. It corrects what the plan
// builder would get wrong before that.
func NewParser(base sql.Parser) sql.Parser { return correctingParser{base} }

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
	definition, isDefinition := statement.(*sqlparser.DDL)
	isProcedure := isDefinition && definition.ProcedureSpec != nil
	var visit sqlparser.Visit
	visit = func(node sqlparser.SQLNode) (bool, error) {
		// A procedure's interpreter would find no variable in the wrapper of a CAST's operand.
		if _, isCast := node.(*sqlparser.ConvertExpr); !isCast || !isProcedure {
			correctNode(node)
		}
		return true, sqlparser.Walk(visit, listSkippedChildren(node)...)
	}
	_ = sqlparser.Walk(visit, statement) // visit never fails
	return statement
}

// correctNode must keep the text of a scalar expression, because a CHECK or default is stored as that of its plan.
func correctNode(node sqlparser.SQLNode) {
	switch node := node.(type) {
	case *sqlparser.DDL:
		resolveColumnTypes(node)
	case *sqlparser.Insert:
		resolveInsertedValues(node)
	case *sqlparser.Select:
		expandShadowedAliases(node)
		if node.Into != nil {
			wrapAssignedValues(node.SelectExprs)
		}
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
	case *sqlparser.ConvertUsingExpr:
		// go-mysql-server leaves a binary operand binary, and takes any other that is no string as empty.
		if !strings.EqualFold(node.Type, "binary") {
			node.Expr = &sqlparser.ConvertExpr{Name: "cast", Expr: node.Expr, Type: &sqlparser.ConvertType{Type: "char"}}
		}
	case *sqlparser.ConvertExpr:
		if strings.EqualFold(node.Type.Type, "decimal") {
			precision, scale := readNumber(node.Type.Length, defaultDecimalPrecision), readNumber(node.Type.Scale, 0)
			node.Expr = injectWrapper(expandAverage(node.Expr), func(operand sql.Expression) sql.Expression {
				return newDecimalOperand(operand, precision, scale)
			})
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

const defaultDecimalPrecision = 10

func readNumber(literal *sqlparser.SQLVal, defaultNumber int32) int32 {
	if literal == nil {
		return defaultNumber
	}
	number, _ := strconv.ParseInt(string(literal.Val), 10, 8) // the builder refuses any that this clamps
	return int32(number)
}

// wrapAssignedValues applies COALESCE, which gives the text of an ENUM or SET, to the values of SELECT ... INTO.
// A variable would otherwise get the ordinal.
func wrapAssignedValues(selected sqlparser.SelectExprs) {
	for _, listed := range selected {
		if aliased, ok := listed.(*sqlparser.AliasedExpr); ok {
			aliased.Expr = &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("coalesce"), Exprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: aliased.Expr}}}
		}
	}
}

// listSkippedChildren returns the parts of node that Walk does not visit.
func listSkippedChildren(node sqlparser.SQLNode) (children []sqlparser.SQLNode) {
	switch node := node.(type) {
	case *sqlparser.DDL:
		if node.ProcedureSpec != nil {
			return []sqlparser.SQLNode{node.ProcedureSpec.Body}
		} else if node.TriggerSpec != nil {
			return []sqlparser.SQLNode{node.TriggerSpec.Body}
		}
		return listStoredExpressions(node.TableSpec)
	case *sqlparser.SetOp:
		return []sqlparser.SQLNode{node.With}
	case *sqlparser.IfStatement:
		for _, branch := range node.Conditions {
			children = append(children, branch.Expr)
		}
	case *sqlparser.CaseStatement:
		for _, branch := range node.Cases {
			children = append(children, branch.Case)
		}
	case *sqlparser.While:
		return []sqlparser.SQLNode{node.Condition}
	case *sqlparser.Repeat:
		return []sqlparser.SQLNode{node.Condition}
	}
	return children
}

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
