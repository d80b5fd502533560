package typing

import (
	"math"
	"reflect"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// alignCast returns nil unless cast needs an integerOperand or is to CHAR(n), which go-mysql-server cuts after n bytes.
func alignCast(ctx *sql.Context, cast *expression.Convert) sql.Expression {
	target, source := cast.Type(ctx), cast.Child.Type(ctx)
	if _, isAligned := cast.Child.(*integerOperand); !isAligned &&
		(types.IsInteger(target) && types.IsFloat(source) || target == types.Int64 && source == types.Uint64) {
		aligned, _ := cast.WithChildren(ctx, &integerOperand{cast.Child}) // fails only on a wrong number of children
		return aligned
	}
	length := reflect.ValueOf(cast).Elem().FieldByName("typeLength").Int() // it is not exported
	if length == 0 || !types.IsTextOnly(target) {
		return nil
	}
	return function.NewLeft(ctx, expression.NewConvert(cast.Child, expression.ConvertToChar), expression.NewLiteral(length, types.Int64))
}

// integerOperand prepares the operand of a CAST to an integer. MySQL rounds the half of a DOUBLE to even, and reads
// the bits of a BIGINT UNSIGNED as signed; go-mysql-server rounds away from zero, and clamps.
type integerOperand struct{ sql.Expression }

func (o *integerOperand) Children() []sql.Expression { return []sql.Expression{o.Expression} }

func (o *integerOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &integerOperand{children[0]}, nil
}

func (o *integerOperand) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := o.Expression.Eval(ctx, row)
	switch number := evaluated.(type) {
	case float32:
		return math.RoundToEven(float64(number)), err
	case float64:
		return math.RoundToEven(number), err
	case uint64:
		return int64(number), err
	default:
		return evaluated, err
	}
}

// alignCharacterSetConversion returns nil unless CONVERT ... USING makes text of something else. go-mysql-server
// keeps the operand's type, so that LOWER ignores the result, and takes a number for the empty string.
func alignCharacterSetConversion(ctx *sql.Context, conversion *expression.ConvertUsing) sql.Expression {
	operand, target := conversion.Child, conversion.TargetCharSet
	if types.IsTextOnly(operand.Type(ctx)) || target == sql.CharacterSet_binary {
		return nil
	}
	if hasTextForm(operand.Type(ctx)) {
		operand = &TextForm{operand}
	} else if !types.IsText(operand.Type(ctx)) {
		operand = expression.NewConvert(operand, expression.ConvertToChar)
	}
	return &Conversion{expression.NewConvertUsing(operand, target), types.CreateLongText(target.DefaultCollation())}
}

// decimalOperand fits the operand of a CAST to DECIMAL(precision, scale). go-mysql-server takes a scale of zero
// for no limit, and returns zero for a number that is out of range.
type decimalOperand struct {
	sql.Expression
	precision, scale int32
}

func newDecimalOperand(operand sql.Expression, precision, scale int32) sql.Expression {
	disableRounding(operand)
	return &decimalOperand{operand, precision, scale}
}

func (d *decimalOperand) Children() []sql.Expression { return []sql.Expression{d.Expression} }

func (d *decimalOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newDecimalOperand(children[0], d.precision, d.scale), nil
}

func (d *decimalOperand) Type(ctx *sql.Context) sql.Type {
	if hasTextForm(d.Expression.Type(ctx)) {
		return types.InternalDecimalType
	}
	return d.Expression.Type(ctx)
}

func (d *decimalOperand) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand := d.Expression
	if operandType := operand.Type(ctx); hasTextForm(operandType) && !hasLabels(operandType) {
		operand = &numberForm{operand}
	}
	number, err := operand.Eval(ctx, row)
	if _, isBinary := number.([]byte); err != nil || number == nil || isBinary { // the cast reads that as an integer
		return number, err
	}
	rounded, err := roundDecimal(number, int64(d.scale), apd.RoundHalfUp)
	if err != nil || rounded.NumDigits() <= int64(d.precision) {
		return rounded, err
	}
	ctx.Warn(mysql.ERWarnDataOutOfRange, "Out of range value for DECIMAL(%d,%d)", d.precision, d.scale)
	rounded.Coeff.Sub(new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(d.precision)), nil), apd.NewBigInt(1))
	return rounded, nil
}
