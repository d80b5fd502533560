package binder

import (
	"math"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
)

// aggregateCall is an aggregate that no query has taken yet. Its only operand is the sql.Aggregation.
type aggregateCall struct {
	placeholder
	// syntax has the options of the call, which the text of its plan can lack.
	syntax string
}

func (a aggregateCall) Type(ctx *sql.Context) sql.Type { return a.operands[0].Type(ctx) }

func (a aggregateCall) IsNullable(*sql.Context) bool {
	switch a.operands[0].(type) {
	case *aggregation.Count, *aggregation.CountDistinct:
		return false
	default:
		return true
	}
}

func (a aggregateCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	a.text, a.operands = children[0].String(), children
	return &a, nil
}

// anyValue is ANY_VALUE, which exempts its operand from ONLY_FULL_GROUP_BY.
type anyValue struct{ sql.Expression }

func (a *anyValue) String() string             { return "ANY_VALUE(" + a.Expression.String() + ")" }
func (a *anyValue) Children() []sql.Expression { return []sql.Expression{a.Expression} }

func (*anyValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	if len(children) != 1 {
		return nil, sql.ErrInvalidArgumentNumber.New("ANY_VALUE", 1, len(children))
	}
	return &anyValue{children[0]}, nil
}

// listArguments returns false if an argument is a star.
func listArguments(arguments sqlparser.SelectExprs) (operands operandList, ok bool) {
	for _, argument := range arguments {
		aliased, isExpression := argument.(*sqlparser.AliasedExpr)
		if !isExpression {
			return nil, false
		}
		operands.addOperands(aliased.Expr)
	}
	return operands, true
}

// hideCall replaces an aggregate or window function, and returns any other call unchanged.
func hideCall(call *sqlparser.FuncExpr) sqlparser.Expr {
	name := call.Name.Lowered()
	isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, name) // it ignores its context
	if name == "grouping" {
		return typing.InjectCall(name, func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
			return nil, backend.NewUnsupportedError("GROUPING()", "group by a key that is never NULL, and test it with IS NULL")
		})
	} else if !isAggregate && call.Over == nil {
		return call
	}
	operands, ok := listArguments(call.Exprs)
	if !ok && name != "count" {
		return call // the builder refuses the star
	} else if !ok {
		operands.addOperands(sqlparser.NewIntVal([]byte("1")))
	}
	build := func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		if isAggregate {
			return operator.NewAggregate(ctx, name, call.Distinct, arguments)
		}
		return operator.NewWindowFunction(name, arguments)
	}
	switch {
	case call.Over != nil:
		return hideWindowCall(call, operands, build)
	case name == "any_value":
		return typing.InjectCall(name, new(anyValue).WithChildren, operands...)
	default:
		return hideAggregate(call, operands, build)
	}
}

func hideAggregate(call sqlparser.Expr, operands operandList, build typing.BuildFunc) sqlparser.Expr {
	hidden := aggregateCall{syntax: sqlparser.String(call)}
	name, _, _ := strings.Cut(hidden.syntax, "(")
	return typing.InjectCall(name, func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		aggregate, err := build(ctx, arguments...)
		if err != nil {
			return nil, err
		}
		return hidden.WithChildren(ctx, aggregate)
	}, operands...)
}

func hideConcatenation(call *sqlparser.GroupConcatExpr) sqlparser.Expr {
	operands, ok := listArguments(call.Exprs)
	if !ok {
		return call
	}
	order, separator := operands.addKeys(call.OrderBy), ","
	if !call.Separator.DefaultSeparator {
		separator = call.Separator.SeparatorString
	}
	hidden := hideAggregate(call, operands, func(ctx *sql.Context, bound ...sql.Expression) (sql.Expression, error) {
		arguments, keys := bound[:order.start:order.start], bound[order.start:]
		for i := range keys {
			if position, err := order.findPosition(ctx, placeholder{operands: bound}, i, len(arguments)); err != nil {
				return nil, err
			} else if position >= 0 {
				keys[i] = arguments[position]
			}
		}
		maxLength, err := ctx.GetSessionVariable(ctx, "group_concat_max_len")
		if err != nil {
			return nil, err
		}
		return aggregation.NewGroupConcat(call.Distinct, order.toConditions(keys), separator, arguments, int(min(maxLength.(uint64), math.MaxInt32))), nil
	})
	return typing.InjectCall("concatenation", func(ctx *sql.Context, built ...sql.Expression) (sql.Expression, error) {
		if aggregate, isAggregate := built[0].(*aggregateCall); isAggregate {
			return typing.KeepBinary(ctx, aggregate, aggregate.operands[0].(*aggregation.GroupConcat).OutputExpressions()), nil
		}
		return built[0], nil
	}, hidden)
}

// hasAggregate reports whether the select list of query calls an aggregate or window function, also in a subquery.
func hasAggregate(query *sqlparser.Select) (isFound bool) {
	typing.RewriteSyntax(query.SelectExprs, func(node any) any {
		switch call := node.(type) {
		case *sqlparser.GroupConcatExpr:
			isFound = true
		case *sqlparser.FuncExpr:
			isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, call.Name.Lowered())
			isFound = isFound || isAggregate || call.Over != nil
		}
		return node
	})
	return isFound
}
