package tabular

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"meshdb/internal/model/value"
	"meshdb/internal/sql/engine"
)

// converter turns a field's text, which is valid UTF-8, into MySQL's text for one column.
type converter func(text string) (engine.Field, error)

func newConverter(columnType *value.Type, options ReadOptions, format numberFormat) converter {
	switch baseType := columnType.GetSQLType().Type(); {
	case baseType == sqltypes.Bit:
		return newScalarConverter(newNumberParser(columnType, options, format).parseBits)
	case IsNumber(baseType):
		return newScalarConverter(newNumberParser(columnType, options, format).parseNumber)
	case baseType == sqltypes.Date || baseType == sqltypes.Datetime || baseType == sqltypes.Timestamp:
		return newScalarConverter(dateParser{columnType, options.DateOrder}.parseDate)
	case baseType == sqltypes.Time:
		return newScalarConverter(func(text string) (string, error) { return parseTime(columnType, text) })
	case baseType == sqltypes.TypeJSON:
		return newScalarConverter(func(text string) (string, error) { return text, nil })
	case isBinary(baseType):
		return convertBinary
	case baseType == sqltypes.Enum || baseType == sqltypes.Set:
		return func(text string) (engine.Field, error) {
			label, err := coerceText(columnType, unescapeFormula(text))
			if err != nil && text == enumErrorMarker && baseType == sqltypes.Enum {
				return engine.Field{IsErrorValue: true}, nil
			}
			return engine.Field{Text: label}, err
		}
	default:
		return func(text string) (engine.Field, error) { return engine.Field{Text: unescapeFormula(text)}, nil }
	}
}

// newScalarConverter is for types that have no empty value, so that a blank field is NULL even in quotes.
func newScalarConverter(parse func(text string) (string, error)) converter {
	return func(text string) (converted engine.Field, err error) {
		if text = strings.TrimSpace(text); text == "" {
			return engine.Field{IsNull: true}, nil
		}
		converted.Text, err = parse(unescapeFormula(text))
		return converted, err
	}
}

func convertBinary(text string) (engine.Field, error) {
	digits, isHexadecimal := strings.CutPrefix(text, hexadecimalPrefix)
	if !isHexadecimal {
		return engine.Field{Text: text}, nil
	}
	data, err := hex.DecodeString(digits)
	if err != nil {
		return engine.Field{}, fmt.Errorf("the value starts with %s but is not hexadecimal", hexadecimalPrefix)
	}
	return engine.Field{Text: string(data)}, nil
}

// coerceText returns the column's own text for a value, unless storing it would lose information.
func coerceText(columnType *value.Type, text string) (string, error) {
	coerced, fits := columnType.Coerce(value.FromText(text))
	if !fits {
		return "", fmt.Errorf("%.80q does not fit type %s exactly", text, columnType)
	}
	return coerced.String(), nil
}

// IsNumber reports whether FormatCell writes the values of a type as numbers.
func IsNumber(baseType query.Type) bool {
	return sqltypes.IsIntegral(baseType) || sqltypes.IsFloat(baseType) || baseType == sqltypes.Decimal || baseType == sqltypes.Bit
}

func isBinary(baseType query.Type) bool {
	return sqltypes.IsBinary(baseType) || baseType == sqltypes.Geometry
}
