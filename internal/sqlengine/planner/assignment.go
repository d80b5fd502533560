package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// checkAssignmentRanges makes an assignment of a number that is out of its column's range an error, as it is
// in INSERT. go-mysql-server stores the nearest limit instead, without a warning.
func checkAssignmentRanges(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		isStrict := false
		switch node := node.(type) {
		case *plan.UpdateSource:
			isStrict = !node.Ignore
		case *plan.InsertInto:
			isStrict = !node.Ignore && node.OnDupExprs.HasUpdates()
		case *plan.Set:
			isStrict = true
		}
		if !isStrict {
			return node, transform.SameTree, nil
		}
		return transform.OneNodeExpressions(ctx, node, addRangeCheck)
	})
}

func addRangeCheck(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if assignment, ok := candidate.(*expression.SetField); ok {
		column, isColumn := assignment.LeftChild.(*expression.GetField)
		if _, isChecked := assignment.RightChild.(*rangeCheck); isColumn && !isChecked {
			if columnType, isNumber := column.Type(ctx).(sql.RoundingNumberType); isNumber {
				return expression.NewSetField(column, &rangeCheck{assignment.RightChild, columnType}), transform.NewTree, nil
			}
		}
	}
	return candidate, transform.SameTree, nil
}

// rangeCheck converts a value to a numeric type, and fails if it is out of range.
type rangeCheck struct {
	sql.Expression
	columnType sql.RoundingNumberType
}

func (c *rangeCheck) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *rangeCheck) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &rangeCheck{children[0], c.columnType}, nil
}

func (c *rangeCheck) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := c.Expression.Eval(ctx, row)
	if err != nil || assigned == nil {
		return nil, err
	}
	converted, inRange, err := c.columnType.ConvertRound(ctx, assigned)
	switch {
	case sql.ErrTruncatedIncorrect.Is(err):
		err = sql.ErrInvalidValue.New(assigned, c.columnType)
	case err == nil && inRange != sql.InRange:
		err = sql.ErrValueOutOfRange.New(assigned, c.columnType)
	}
	return converted, err
}
