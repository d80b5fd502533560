package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// resolveInsertedColumns lets a value of an INSERT name a column. As in MySQL, that has its default until the row has assigned it.
func resolveInsertedColumns(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	insert, isInsert := root.(*plan.InsertInto)
	if !isInsert || insert.LiteralValueSource {
		return root, transform.SameTree, nil
	}
	values, isValues := insert.Source.(*plan.Values)
	if !isValues {
		return root, transform.SameTree, nil
	}
	for _, tuple := range values.ExpressionTuples { // the plan owns them
		for index := range tuple {
			resolved, _, err := transform.Expr(ctx, tuple[index], func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if deferred, isDeferred := part.(*binder.DeferredColumn); isDeferred {
					column, err := resolveInsertedColumn(ctx, insert, tuple[:index], deferred)
					return column, transform.NewTree, err
				}
				return part, transform.SameTree, nil
			})
			if tuple[index] = resolved; err != nil {
				return nil, transform.SameTree, err
			}
		}
	}
	return root, transform.SameTree, nil
}

// resolveInsertedColumn can wrap an element of earlierValues in a valueRecorder.
func resolveInsertedColumn(ctx *sql.Context, insert *plan.InsertInto, earlierValues []sql.Expression, deferred *binder.DeferredColumn) (sql.Expression, error) {
	columns, name := insert.Destination.Schema(ctx), deferred.Name
	position := columns.IndexOfColName(name.Name.String())
	if position < 0 || !name.Qualifier.IsEmpty() && !strings.EqualFold(name.Qualifier.Name.String(), columns[position].Source) {
		return nil, sql.ErrColumnNotFound.New(deferred.String())
	}
	column := columns[position]
	if len(insert.ColumnNames) > 0 {
		position = slices.IndexFunc(insert.ColumnNames, name.Name.EqualString)
	}
	read := &insertedColumn{Expression: expression.NewLiteral(nil, column.Type), column: column, ignoresErrors: insert.Ignore}
	if position >= 0 && position < len(earlierValues) {
		if _, isDefault := earlierValues[position].(*expression.Wrapper); !isDefault {
			read.assigned = new(typing.Variable)
			earlierValues[position] = &valueRecorder{earlierValues[position], read.assigned}
			return read, nil
		}
	}
	if column.Default != nil && (readsInput(column.Default) || transform.InspectExpr(ctx, column.Default, isRandomCall)) {
		return nil, backend.NewUnsupportedError("reading the computed default of column "+column.Name+" in VALUES", "assign the column first")
	}
	return read, nil
}

// AssignedColumn lets the later values of one row of an INSERT read the value that an earlier one gives to a column, by syntax
// that does not depend on the column's name.
type AssignedColumn struct {
	Column        *sql.Column
	IgnoresErrors bool
	recorded      typing.Variable
}

// RecordValue returns the syntax to insert in place of assigned.
func (c *AssignedColumn) RecordValue(assigned sqlparser.Expr) sqlparser.Expr {
	return typing.InjectCall("recorded value", func(_ *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
		return &valueRecorder{operands[0], &c.recorded}, nil
	}, assigned)
}

// ReadRecordedValue returns the syntax of what the column stores for the operand of RecordValue.
func (c *AssignedColumn) ReadRecordedValue() sqlparser.Expr {
	return typing.InjectCall(c.Column.Name, func(*sql.Context, ...sql.Expression) (sql.Expression, error) { return c.newReader(&c.recorded), nil })
}

// ReadConstant returns the syntax of what the column stores for literal.
func (c *AssignedColumn) ReadConstant(literal sqlparser.Expr) sqlparser.Expr {
	return typing.InjectCall(c.Column.Name, func(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
		constant, err := operands[0].Eval(ctx, nil)
		return c.newReader(&typing.Variable{Value: constant, ValueType: operands[0].Type(ctx)}), err
	}, literal)
}

func (c *AssignedColumn) newReader(assigned *typing.Variable) sql.Expression {
	return &insertedColumn{expression.NewLiteral(nil, c.Column.Type), c.Column, assigned, c.IgnoresErrors}
}

// valueRecorder keeps the last value of its expression.
type valueRecorder struct {
	sql.Expression
	recorded *typing.Variable
}

func (r *valueRecorder) Children() []sql.Expression { return []sql.Expression{r.Expression} }

func (r *valueRecorder) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &valueRecorder{children[0], r.recorded}, nil
}

func (r *valueRecorder) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	result, err := r.Expression.Eval(ctx, row)
	r.recorded.Value, r.recorded.ValueType = result, typing.GetAssignedType(r.Type(ctx), typing.IsLiteral(r.Expression))
	return result, err
}

// insertedColumn is the value that a column of the inserted row has so far.
type insertedColumn struct {
	sql.Expression
	column        *sql.Column
	assigned      *typing.Variable // nil for the default
	ignoresErrors bool
}

func (c *insertedColumn) String() string { return c.column.Name }

func (c *insertedColumn) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

func (c *insertedColumn) Eval(ctx *sql.Context, _ sql.Row) (result any, err error) {
	if c.assigned != nil && c.ignoresErrors {
		converted := typing.NewAssignedConstant(c.assigned.Value, c.assigned.ValueType)
		converted = cmp.Or(typing.ConvertAssigned(ctx, converted, c.column.Type), converted)
		if result, err = cmp.Or(useNearestValue(converted, c.column.Type), converted).Eval(ctx, nil); err == nil {
			result, _, _ = c.column.Type.Convert(ctx, result) // the insertion warns of an error
		}
	} else if c.assigned != nil {
		result, err = ConvertAssignedValue(ctx, c.assigned.Value, c.assigned.ValueType, c.column.Type)
	} else if c.column.Default != nil {
		result, err = c.column.Default.Eval(ctx, nil)
	}
	if result == nil && !c.column.Nullable {
		result = getZero(c.column.Type)
	}
	return result, err
}
