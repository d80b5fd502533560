package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/value"
)

// resolveTimeTypes keeps the precision of the TIME columns that definition declares.
func resolveTimeTypes(definition *sqlparser.DDL) {
	if definition.TableSpec != nil {
		for _, column := range definition.TableSpec.Columns {
			value.ResolveTimeType(&column.Type)
		}
	}
}

// convertTimeOperands gives the TIME operands of parent a form that go-mysql-server handles there.
func convertTimeOperands(ctx *sql.Context, parent sql.Expression) (sql.Expression, transform.TreeIdentity) {
	isTime := func(operand sql.Expression) bool {
		_, isSubquery := operand.(*plan.Subquery) // the analyzer finds it by its parent
		if isSubquery || operand == nil || !operand.Resolved() {
			return false
		}
		operandType := operand.Type(ctx)
		return operandType != nil && operandType.Type() == sqltypes.Time
	}
	isOperator := false
	switch parent.(type) {
	case expression.Comparer, *expression.Between, expression.Tuple, *function.DateAdd, *function.DateSub, *expression.Arithmetic:
		isOperator = true
	case *expression.Like, *expression.Convert, sql.FunctionExpression:
	default:
		return parent, transform.SameTree
	}
	if !slices.ContainsFunc(parent.Children(), isTime) || !isOperator && !readsText(ctx, parent) {
		return parent, transform.SameTree
	}
	operands := slices.Clone(parent.Children())
	for i, operand := range operands {
		if isTime(operand) && isOperator {
			operands[i] = promoteTime(ctx, operand)
		} else if isTime(operand) && !isSortKey(parent, operand) {
			operands[i] = &timeText{operand}
		}
	}
	converted, _ := parent.WithChildren(ctx, operands...) // fails only on a wrong number of children
	return converted, transform.NewTree
}

func readsText(ctx *sql.Context, parent sql.Expression) bool {
	_, isLike := parent.(*expression.Like)
	call, isCall := parent.(sql.FunctionExpression)
	return isLike || isCall && slices.Contains(textFunctions, strings.ToLower(call.FunctionName())) || types.IsText(parent.Type(ctx)) ||
		types.IsJSON(parent.Type(ctx))
}

// isSortKey reports whether child only orders or partitions the rows of call.
func isSortKey(call, child sql.Expression) bool {
	switch call := call.(type) {
	case *aggregation.GroupConcat:
		return !slices.Contains(call.OutputExpressions(), child)
	case sql.WindowAdaptableExpression:
		return call.Window() != nil && slices.Contains(call.Window().ToExpressions(), child)
	default:
		return false
	}
}

// promoteTime gives operand go-mysql-server's own TIME type, for the operators that test for it.
func promoteTime(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if types.IsTimespan(operand.Type(ctx)) {
		return operand
	} else if field, isField := operand.(*expression.GetField); isField {
		return RetypeField(ctx, field, types.Time)
	}
	return &Conversion{operand, types.Time}
}

// timeText is the text of a TIME, which go-mysql-server's own conversion fails on or turns into NULL.
type timeText struct{ sql.Expression }

func (t *timeText) Type(*sql.Context) sql.Type { return types.LongText }
func (t *timeText) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t *timeText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &timeText{children[0]}, nil
}

func (t *timeText) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	duration, err := t.Expression.Eval(ctx, row)
	if err != nil || duration == nil {
		return nil, err
	}
	timeType, _ := t.Expression.Type(ctx).(value.TimeType)
	text, err := timeType.SQL(ctx, nil, duration)
	return text.ToString(), err
}
