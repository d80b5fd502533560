package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
)

// NewAggregate returns the aggregate with a lowercase name, other than GROUP_CONCAT.
func NewAggregate(ctx *sql.Context, name string, isDistinct bool, arguments []sql.Expression) (sql.Expression, error) {
	switch {
	case name == "count" && isDistinct:
		return aggregation.NewCountDistinct(arguments...), nil
	case len(arguments) != 1: // the library reports it
	case name == "sum":
		return newTotal(ctx, aggregation.NewSum(arguments[0]), isDistinct), nil
	case name == "avg":
		return newTotal(ctx, aggregation.NewAvg(arguments[0]), isDistinct), nil
	case isDistinct && name != "min" && name != "max":
		return nil, backend.NewUnsupportedError("DISTINCT in "+strings.ToUpper(name), "use SELECT DISTINCT in a derived table")
	case strings.HasPrefix(name, "std") || strings.HasPrefix(name, "var"):
		arguments = []sql.Expression{&typing.Conversion{Expression: arguments[0], Target: types.Float64}}
	case strings.HasPrefix(name, "bit_"):
		arguments = []sql.Expression{&typing.Conversion{Expression: arguments[0], Target: types.Uint64}}
	}
	index := slices.IndexFunc(function.BuiltIns, func(builtIn sql.Function) bool { return builtIn.FunctionName() == name })
	return function.BuiltIns[index].NewInstance(ctx, arguments)
}

// newBuffer returns the state of an aggregate for one group. Any other expression takes the first row's value.
func newBuffer(ctx *sql.Context, selected sql.Expression) (sql.AggregationBuffer, error) {
	switch selected := selected.(type) {
	case *aggregation.CountDistinct:
		return newDistinctCount(ctx, selected.Children()), nil
	case *aggregation.GroupConcat:
		return newConcatenation(ctx, selected), nil
	case *aggregation.JSONObjectAgg:
		return newRetainingBuffer(ctx, selected)
	case *aggregation.JsonArray:
		buffer, err := newRetainingBuffer(ctx, selected)
		return jsonArrayBuffer{buffer}, err
	case *aggregation.Min:
		if labelType := selected.Child.Type(ctx); types.IsEnum(labelType) || types.IsSet(labelType) {
			return newEnumExtremum(ctx, labelType, aggregation.NewMin(typing.CoerceToText(ctx, selected.Child)))
		} else if types.IsJSON(selected.Child.Type(ctx)) {
			return aggregation.NewMin(orderedJSON{selected.Child}).NewBuffer(ctx)
		} else if collated := typing.AlignSortKey(ctx, selected.Child); collated != nil {
			return aggregation.NewMin(collated).NewBuffer(ctx)
		}
	case *aggregation.Max:
		if labelType := selected.Child.Type(ctx); types.IsEnum(labelType) || types.IsSet(labelType) {
			return newEnumExtremum(ctx, labelType, aggregation.NewMax(typing.CoerceToText(ctx, selected.Child)))
		} else if types.IsJSON(selected.Child.Type(ctx)) {
			return aggregation.NewMax(orderedJSON{selected.Child}).NewBuffer(ctx)
		} else if collated := typing.AlignSortKey(ctx, selected.Child); collated != nil {
			return aggregation.NewMax(collated).NewBuffer(ctx)
		}
	}
	if aggregate, isAggregate := selected.(sql.Aggregation); isAggregate {
		return aggregate.NewBuffer(ctx)
	}
	return &firstValue{selected: selected}, nil
}

// firstValue is the value of an expression in the first row of a group.
type firstValue struct {
	selected sql.Expression // nil once it is evaluated
	value    any
}

func (f *firstValue) Update(ctx *sql.Context, row sql.Row) (err error) {
	if f.selected != nil {
		f.value, err = f.selected.Eval(ctx, row)
		f.selected = nil
	}
	return err
}

func (f *firstValue) Eval(*sql.Context) (any, error) { return f.value, nil }
func (f *firstValue) Dispose(*sql.Context)           {}

// distinctCount is COUNT(DISTINCT).
type distinctCount struct {
	encoder *keyEncoder
	seen    map[string]bool
	memory  reservation
}

func newDistinctCount(ctx *sql.Context, arguments []sql.Expression) *distinctCount {
	return &distinctCount{encoder: newExpressionEncoder(ctx, arguments), seen: map[string]bool{}}
}

func (c *distinctCount) Update(ctx *sql.Context, row sql.Row) error {
	key, err := c.encoder.encodeRow(ctx, row)
	if !c.encoder.hasNull && !c.seen[string(key)] {
		c.seen[string(key)] = true
		err = cmp.Or(err, c.memory.addBytes(ctx, entryOverheadBytes+len(key)))
	}
	return err
}

func (c *distinctCount) Eval(*sql.Context) (any, error) { return int64(len(c.seen)), nil }
func (c *distinctCount) Dispose(ctx *sql.Context)       { c.memory.releaseBytes(ctx) }

// enumExtremum is MIN or MAX of an ENUM or SET, which MySQL orders by text here, unlike in ORDER BY.
type enumExtremum struct {
	sql.AggregationBuffer
	enumType sql.Type
}

func newEnumExtremum(ctx *sql.Context, enumType sql.Type, overText sql.Aggregation) (sql.AggregationBuffer, error) {
	buffer, err := overText.NewBuffer(ctx)
	return enumExtremum{buffer, enumType}, err
}

func (e enumExtremum) Eval(ctx *sql.Context) (value any, err error) {
	if value, err = e.AggregationBuffer.Eval(ctx); err == nil {
		if enum, isEnum := e.enumType.(sql.EnumType); isEnum && value == "" && !slices.Contains(enum.Values(), "") {
			return uint16(0), nil // the error value, which INSERT IGNORE stores
		}
		value, _, err = e.enumType.Convert(ctx, value)
	}
	return value, err
}

// orderedJSONType compares by typing.AppendJSONKey.
type orderedJSONType struct{ types.JsonType }

func (orderedJSONType) Compare(ctx context.Context, left, right any) (int, error) {
	leftKey, leftErr := typing.AppendJSONKey(ctx, nil, left)
	rightKey, rightErr := typing.AppendJSONKey(ctx, nil, right)
	return bytes.Compare(leftKey, rightKey), errors.Join(leftErr, rightErr)
}

// orderedJSON gives orderedJSONType to the operand of MIN or MAX.
type orderedJSON struct{ sql.Expression }

func (orderedJSON) Type(*sql.Context) sql.Type { return orderedJSONType{} }
func (orderedJSON) Children() []sql.Expression { return nil }

func (o orderedJSON) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return o, nil
}

// jsonArrayBuffer is JSON_ARRAYAGG, which is NULL for no rows.
type jsonArrayBuffer struct{ sql.AggregationBuffer }

func (b jsonArrayBuffer) Eval(ctx *sql.Context) (any, error) {
	array, err := b.AggregationBuffer.Eval(ctx)
	if document, ok := array.(types.JSONDocument); ok && len(document.Val.([]any)) == 0 {
		return nil, err
	}
	return array, err
}
