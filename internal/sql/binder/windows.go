package binder

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// windowClause is an OVER clause or a named window.
type windowClause struct {
	name, baseName string
	partitionBy    span
	orderBy        keyList
	frame          *sqlparser.Frame
	offsets        [2]span // of the frame's start and end
}

func listBounds(frame *sqlparser.Frame) [2]*sqlparser.FrameBound {
	return [2]*sqlparser.FrameBound{frame.Extent.Start, cmp.Or(frame.Extent.End, &sqlparser.FrameBound{Type: sqlparser.CurrentRow})}
}

func (l *operandList) addWindow(syntax *sqlparser.WindowDef) windowClause {
	added := windowClause{
		name: syntax.Name.Lowered(), baseName: syntax.NameRef.Lowered(), partitionBy: l.addOperands(syntax.PartitionBy...),
		orderBy: l.addKeys(syntax.OrderBy), frame: syntax.Frame,
	}
	if syntax.Frame != nil {
		for i, bound := range listBounds(syntax.Frame) {
			if bound.Expr != nil {
				added.offsets[i] = l.addOperands(bound.Expr)
			}
		}
	}
	return added
}

// windowCall is a window function that no query has taken yet. Its last operand is the function.
type windowCall struct {
	placeholder
	window windowClause
}

func (w windowCall) getFunction() sql.Expression    { return w.operands[len(w.operands)-1] }
func (w windowCall) Type(ctx *sql.Context) sql.Type { return w.getFunction().Type(ctx) }

func (w windowCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	w.operands = children
	return &w, nil
}

func hideWindowCall(call *sqlparser.FuncExpr, arguments operandList, build typing.BuildFunc) sqlparser.Expr {
	var operands operandList
	window := operands.addWindow((*sqlparser.WindowDef)(call.Over))
	firstArgument := operands.addOperands(arguments...).start
	return typing.InjectCall(call.Name.String(), func(ctx *sql.Context, bound ...sql.Expression) (sql.Expression, error) {
		function, err := build(ctx, bound[firstArgument:]...)
		if err != nil {
			return nil, err
		}
		text := function.String() + " " + sqlparser.String(call.Over)
		return &windowCall{placeholder{text, append(bound[:firstArgument:firstArgument], function)}, window}, nil
	}, operands...)
}

// resolveWindow merges window, whose operands owner holds, with the named windows that it extends.
func (c *clauses) resolveWindow(window windowClause, owner placeholder, depth int) (call operator.WindowCall, err error) {
	if window.baseName != "" {
		index := slices.IndexFunc(c.windows, func(named windowClause) bool { return named.name == window.baseName })
		if index < 0 {
			return call, sql.ErrUnknownWindowName.New(window.baseName)
		} else if depth > len(c.windows) {
			return call, sql.ErrCircularWindowInheritance.New()
		}
		if call, err = c.resolveWindow(c.windows[index], c.placeholder, depth+1); err != nil {
			return call, err
		}
	}
	partitionBy, orderBy := window.partitionBy.getOperands(owner), window.orderBy.toConditions(window.orderBy.getOperands(owner))
	if len(partitionBy) > 0 && len(call.PartitionBy) > 0 || len(orderBy) > 0 && len(call.OrderBy) > 0 || window.frame != nil && call.Frame != nil {
		return call, sql.ErrInvalidWindowInheritance.New(cmp.Or(window.name, "OVER clause"), window.baseName, "both contain the same clause")
	}
	call.PartitionBy, call.OrderBy = append(call.PartitionBy, partitionBy...), append(call.OrderBy, orderBy...)
	if window.frame != nil {
		call.Frame = &operator.Frame{IsRows: window.frame.Unit == sqlparser.RowsUnit}
		for i, bound := range listBounds(window.frame) {
			if call.Frame.Bounds[i].Type = bound.Type; bound.Expr != nil {
				call.Frame.Bounds[i].Offset = window.offsets[i].getOperands(owner)[0]
			}
		}
	}
	return call, nil
}
