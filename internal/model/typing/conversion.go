package typing

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/value"
)

// Conversion converts a value to Target as MySQL does for an operand: text that is no number is 0, and a value that is
// no date is NULL, each with a warning. It checks neither a DECIMAL's precision nor a text's length.
type Conversion struct {
	sql.Expression
	Target sql.Type
}

func (c *Conversion) Type(*sql.Context) sql.Type { return c.Target }
func (c *Conversion) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *Conversion) IsNullable(ctx *sql.Context) bool {
	return c.Expression.IsNullable(ctx) || getClass(c.Target).isTemporal()
}

func (c *Conversion) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Conversion{children[0], c.Target}, nil
}

func (c *Conversion) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand := c.Expression
	if getClass(c.Target) == classDouble {
		operand = KeepDigits(operand)
	}
	evaluated, err := operand.Eval(ctx, row)
	if err != nil || evaluated == nil {
		return nil, err
	}
	return convertValue(ctx, evaluated, getValueType(ctx, c.Expression), c.Target)
}

// Coerce returns operand with the type target.
func Coerce(ctx *sql.Context, operand sql.Expression, target sql.Type) sql.Expression {
	if source := operand.Type(ctx); getClass(source) == classOther || source.Equals(target) && getScale(source) == getScale(target) {
		return operand
	}
	if types.IsGeometry(target) {
		return ValidateGeometry(operand, target)
	} else if getClass(target).isNumber() {
		operand = readHexadecimal(operand)
	}
	return &Conversion{operand, target}
}

// readHexadecimal returns the number that a literal such as 0x41 stands for, and any other operand unchanged.
func readHexadecimal(operand sql.Expression) sql.Expression {
	if isBinaryLiteral(operand) {
		if digits, ok := operand.(*expression.Literal).Value().([]byte); ok {
			return expression.NewLiteral(new(big.Int).SetBytes(digits).Uint64(), types.Uint64)
		}
	}
	return operand
}

// isBinaryLiteral recognizes 0x41 and _binary 'A'.
func isBinaryLiteral(operand sql.Expression) bool {
	literal, isLiteral := operand.(*expression.Literal)
	return isLiteral && literal.Value() != nil && types.LongBlob.Equals(literal.Typ)
}

// MarkComputedBinary gives a constant such as BINARY 'A' another type than that of 0x41, which it would become when the
// analyzer evaluates it. A text that is computed from a binaryColumnText keeps that type likewise. It returns nil for any other.
func MarkComputedBinary(ctx *sql.Context, constant sql.Expression) sql.Expression {
	if !IsLiteral(constant) && types.IsTextOnly(constant.Type(ctx)) && slices.ContainsFunc(constant.Children(), isMarkedText) {
		if collation, coercibility := deriveCollation(ctx, constant); collation == value.DefaultCollation && coercibility == columnCoercibility {
			return &Conversion{constant, binaryColumnText}
		}
	}
	_, isVariable := constant.(*Variable) // the analyzer does not evaluate it
	if _, isList := constant.(expression.Tuple); isList || isVariable || IsLiteral(constant) || !types.LongBlob.Equals(constant.Type(ctx)) {
		return nil
	}
	return &Conversion{constant, types.MediumBlob}
}

func isMarkedText(operand sql.Expression) bool {
	converted, isConverted := operand.(*Conversion)
	return isBinaryColumnText(operand) || isConverted && converted.Target == binaryColumnText
}

// CoerceToText returns operand as text, unless it is a binary string.
func CoerceToText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	switch source := operand.Type(ctx); getClass(source) {
	case classText, classBinary, classNull:
		return operand
	default:
		return Coerce(ctx, operand, getCollationAsText(ctx, source).GetTextType())
	}
}

// CoerceToNumber returns operand as the integer, DECIMAL or DOUBLE that it is in arithmetic.
func CoerceToNumber(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if chosen, isChoice := operand.(*choice); isChoice {
		operand = cmp.Or(chosen.readJSONAsNumber(ctx), operand)
	}
	operand = readHexadecimal(operand)
	switch source := getValueType(ctx, operand); {
	case IsNumeric(source):
		return operand
	case types.IsYear(source), types.IsBit(source):
		return Coerce(ctx, operand, types.Uint64)
	case getClass(source).isTemporal() && getScale(source) > 0:
		return Coerce(ctx, operand, newDecimalType(getScale(source)))
	case getClass(source).isTemporal(), getClass(source) == classInteger, hasLabels(source):
		return Coerce(ctx, operand, types.Int64)
	default:
		return Coerce(ctx, operand, types.Float64)
	}
}

// convertValue takes a value of type source, which is not NULL.
func convertValue(ctx *sql.Context, original any, source, target sql.Type) (converted any, err error) {
	if original, err = sql.UnwrapAny(ctx, original); err != nil {
		return nil, err
	}
	if getClass(source) <= classNull { // a variable can be set after the statement is planned
		source = types.ApproximateTypeFromValue(original)
	}
	switch getClass(target) {
	case classText:
		return formatText(ctx, original, source)
	case classBinary:
		text, err := formatText(ctx, original, source)
		if HasOtherEncoding(source) && utf8.ValidString(text) {
			return encodeCharacters(text, value.GetCollation(source).CharacterSet()), err
		}
		return []byte(text), err
	case classInteger, classDecimal, classDouble:
		return convertToNumber(ctx, original, source, target)
	case classDate, classTime:
		return convertToTemporal(ctx, original, source, target)
	default:
		converted, _, err = target.Convert(ctx, original)
		return converted, err
	}
}

type legacyYearsKey struct{}

// WithLegacyYears returns a context in which the text of the YEAR 0 is "0", as in the stored expressions of formats 1 to 3.
func WithLegacyYears(ctx context.Context) context.Context {
	return context.WithValue(ctx, legacyYearsKey{}, true)
}

// formatText returns MySQL's text of a value of type source.
func formatText(ctx *sql.Context, original any, source sql.Type) (string, error) {
	switch original := original.(type) {
	case string:
		return original, nil
	case []byte:
		return string(original), nil
	case sql.JSONWrapper:
		return types.JsonToMySqlString(ctx, original)
	case int16, uint64: // a CAST gives the second
		if (original == int16(0) || original == uint64(0)) && types.IsYear(source) && ctx.Value(legacyYearsKey{}) == nil {
			return "0000", nil
		}
	case bool:
		source = types.Int8
	case float32:
		const floatDigitCount = 6
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(float64(original), 'g', floatDigitCount, 32), 64)
		return FormatDouble(rounded), nil
	case float64:
		return FormatDouble(original), nil
	case types.Timespan:
		if types.IsTimespan(source) { // its precision is unknown
			source = value.TimeType{}
		}
	}
	if hasLabels(source) {
		text, _, err := types.ConvertToCollatedString(ctx, original, source)
		return text, err
	}
	text, err := FormatValue(ctx, source, original)
	return text.ToString(), err
}

// FormatValue is source.SQL with four digits in each year. go-mysql-server writes the year 24 as "24", which is read as 2024.
func FormatValue(ctx *sql.Context, source sql.Type, original any) (sqltypes.Value, error) {
	const yearDigitCount = 4
	text, err := source.SQL(ctx, nil, original)
	if err != nil || !types.IsTime(source) {
		return text, err
	} else if digitCount := bytes.IndexByte(text.Raw(), '-'); digitCount > 0 && digitCount < yearDigitCount {
		return sqltypes.MakeTrusted(text.Type(), append(bytes.Repeat([]byte{'0'}, yearDigitCount-digitCount), text.Raw()...)), nil
	}
	return text, nil
}

// FormatDouble returns MySQL's text of a DOUBLE.
func FormatDouble(number float64) string {
	const minPlain, maxPlain = 1e-15, 1e15
	if number == 0 {
		return "0"
	} else if math.Abs(number) >= minPlain && (math.Abs(number) < maxPlain || number != math.Trunc(number)) {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	return strings.Replace(strconv.FormatFloat(number, 'e', -1, 64), "+", "", 1)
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

// KeepBinary returns result, which go-mysql-server declares as text, as a binary string if one of the parts that it joins is.
func KeepBinary(ctx *sql.Context, result sql.Expression, parts []sql.Expression) sql.Expression {
	if getClass(result.Type(ctx)) == classText && slices.ContainsFunc(parts, func(part sql.Expression) bool { return isBytewiseOperand(ctx, part) }) {
		return &Conversion{result, types.MediumBlob}
	}
	return result
}
