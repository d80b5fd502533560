package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/value"
)

// IsNumeric reports whether sqlType is an integer, DECIMAL, FLOAT or DOUBLE. Unlike types.IsNumber, it excludes BIT and YEAR.
func IsNumeric(sqlType sql.Type) bool { return types.IsInteger(sqlType) || isFractional(sqlType) }

// GetCommonType returns the type in which MySQL compares values of two types, or nil if they are not both
// numbers, both dates or both text.
func GetCommonType(left, right sql.Type) sql.Type {
	switch {
	case IsNumeric(left) && IsNumeric(right) && (types.IsFloat(left) || types.IsFloat(right)):
		return types.Float64
	case IsNumeric(left) && IsNumeric(right):
		return types.InternalDecimalType
	case types.IsTime(left) && types.IsTime(right):
		return types.DatetimeMaxPrecision
	case types.IsTextOnly(left) && types.IsTextOnly(right) && IsCollated(left):
		return value.GetComparisonType(getCollation(left))
	case types.IsTextOnly(left) && types.IsTextOnly(right):
		return value.GetComparisonType(getCollation(right))
	default:
		return nil
	}
}

// Conversion converts a value to Target by WidenValue.
type Conversion struct {
	sql.Expression
	Target sql.Type
}

func (c *Conversion) Type(*sql.Context) sql.Type { return c.Target }
func (c *Conversion) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *Conversion) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Conversion{children[0], c.Target}, nil
}

func (c *Conversion) Eval(ctx *sql.Context, row sql.Row) (value any, err error) {
	if value, err = c.Expression.Eval(ctx, row); err != nil {
		return nil, err
	}
	return WidenValue(ctx, value, c.Target)
}

// WidenValue converts value to target, without a check of a DECIMAL's precision or a text's length.
func WidenValue(ctx *sql.Context, value any, target sql.Type) (any, error) {
	if decimalType, ok := target.(sql.DecimalType); ok && value != nil {
		return decimalType.ConvertToDecimal(value)
	}
	if _, isText := value.(string); isText && types.IsTextOnly(target) {
		return value, nil
	}
	widened, _, err := target.Convert(ctx, value)
	return widened, err
}

// RetypeField returns a copy of field that has fieldType.
func RetypeField(ctx *sql.Context, field *expression.GetField, fieldType sql.Type) sql.Expression {
	retyped := expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), fieldType, field.Database(), field.Table(),
		field.Name(), field.IsNullable(ctx))
	return retyped.WithId(field.Id())
}

// OpaqueCondition is a condition from which no index range can be derived.
type OpaqueCondition struct{ sql.Expression }

func (c *OpaqueCondition) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *OpaqueCondition) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &OpaqueCondition{children[0]}, nil
}
