package operator

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// quantifiedComparison is "operand < ANY (subquery)" or ALL, for any operator. It compares the operand with only the
// least and the greatest value of the subquery, so it does not serve "= ANY" and "<> ALL", which are IN and NOT IN.
type quantifiedComparison struct {
	expression.BinaryExpressionStub
	operator string
	isAll    bool

	// operand is LeftChild in the type of the comparison, and so is element for a row of one value of the subquery.
	operand, element sql.Expression
	// values is the subquery's last result, which it returns again unless it is correlated.
	values, extremes []any
	hasNull          bool
}

// NewQuantifiedComparison returns the comparison of operand with ALL or ANY values of subquery.
func NewQuantifiedComparison(operand sql.Expression, operator string, isAll bool, subquery sql.Expression) sql.Expression {
	return &quantifiedComparison{
		BinaryExpressionStub: expression.BinaryExpressionStub{LeftChild: operand, RightChild: subquery}, operator: operator, isAll: isAll,
	}
}

func (q *quantifiedComparison) Type(*sql.Context) sql.Type   { return types.Boolean }
func (q *quantifiedComparison) IsNullable(*sql.Context) bool { return true }

func (q *quantifiedComparison) String() string {
	return fmt.Sprintf("(%s %s %s %s)", q.LeftChild, q.operator, map[bool]string{false: "ANY", true: "ALL"}[q.isAll], q.RightChild)
}

func (q *quantifiedComparison) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return NewQuantifiedComparison(children[0], q.operator, q.isAll, children[1]), nil
}

// GetQuantifiedSubquery returns the subquery, all of whose rows can affect the result.
func (q *quantifiedComparison) GetQuantifiedSubquery() *plan.Subquery {
	return q.RightChild.(*plan.Subquery)
}

func (q *quantifiedComparison) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	values, err := q.RightChild.(*plan.Subquery).EvalMultiple(ctx, row)
	if err != nil || len(values) == 0 {
		return q.isAll, err
	}
	if q.operand == nil {
		q.operand, q.element = typing.CoerceSubqueryColumn(ctx, q.LeftChild, q.RightChild.(*plan.Subquery), 0)
	}
	if len(q.values) != len(values) || &q.values[0] != &values[0] {
		if err := q.findExtremes(ctx, values); err != nil {
			return nil, err
		}
	}
	operand, err := q.operand.Eval(ctx, row)
	if err != nil || operand == nil {
		return nil, err
	}
	for _, extreme := range q.extremes {
		order, err := q.element.Type(ctx).Compare(ctx, operand, extreme)
		if err != nil || q.acceptsOrder(order) != q.isAll {
			return !q.isAll, err
		}
	}
	if q.hasNull {
		return nil, nil
	}
	return q.isAll, nil
}

func (q *quantifiedComparison) acceptsOrder(order int) bool {
	if q.operator == sqlparser.NotEqualStr {
		return order != 0
	}
	return strings.IndexByte(q.operator, "<=>"[order+1]) >= 0
}

func (q *quantifiedComparison) findExtremes(ctx *sql.Context, values []any) error {
	q.values, q.extremes, q.hasNull = nil, nil, false
	for _, value := range values {
		value, err := q.element.Eval(ctx, sql.Row{value})
		if err != nil {
			return err
		} else if value == nil {
			q.hasNull = true
			continue
		} else if q.extremes == nil {
			q.extremes = []any{value, value}
		}
		for i, sign := range []int{-1, 1} {
			if order, err := q.element.Type(ctx).Compare(ctx, value, q.extremes[i]); err != nil {
				return err
			} else if order == sign {
				q.extremes[i] = value
			}
		}
	}
	q.values = values
	return nil
}
