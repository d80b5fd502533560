package value

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// ParseJSON is go-mysql-server's JSON conversion, except that it keeps integers that float64 would round, and whole doubles.
func ParseJSON(text []byte) (any, error) {
	if !json.Valid(text) {
		return nil, sql.ErrInvalidJson.New("the text is not one JSON value")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var document any
	err := decoder.Decode(&document)
	if err == nil {
		document, err = convertJSONNumbers(document)
	}
	if err != nil {
		return nil, sql.ErrInvalidJson.New(err.Error())
	}
	return types.JSONDocument{Val: document}, nil
}

func convertJSONNumbers(node any) (_ any, err error) {
	switch typed := node.(type) {
	case json.Number:
		number, err := typed.Float64()
		if err == nil && number == math.Trunc(number) && strings.ContainsAny(typed.String(), ".eE") {
			return newWholeDouble(number), nil
		} else if math.Abs(number) >= 1<<53 {
			if signed, err := typed.Int64(); err == nil {
				return signed, nil
			}
			if unsigned, err := strconv.ParseUint(typed.String(), 10, 64); err == nil {
				return unsigned, nil
			}
		}
		return number, err
	case []any:
		for i, element := range typed {
			if typed[i], err = convertJSONNumbers(element); err != nil {
				return nil, err
			}
		}
	case map[string]any:
		for key, member := range typed {
			if typed[key], err = convertJSONNumbers(member); err != nil {
				return nil, err
			}
		}
	}
	return node, nil
}

// newWholeDouble returns a JSON number such as 1.0. It is a DECIMAL with one fractional digit, because go-mysql-server
// takes a whole float64 for an integer.
func newWholeDouble(number float64) *apd.Decimal {
	decimal, _, _ := apd.NewFromString(strconv.FormatFloat(number, 'f', -1, 64) + ".0") // number is finite
	return decimal
}

// GetWholeDouble returns false unless node is what ParseJSON returns for a number such as 1.0.
func GetWholeDouble(node any) (float64, bool) {
	decimal, isDecimal := node.(*apd.Decimal)
	if !isDecimal || decimal.Exponent != -1 {
		return 0, false
	}
	number, err := decimal.Float64()
	return number, err == nil && number == math.Trunc(number) && newWholeDouble(number).Cmp(decimal) == 0
}

// ToJSON returns v as a JSON scalar for encoding/json: nil, a number or a string. DECIMAL, dates and
// times are MySQL's text.
func (v Value) ToJSON() any {
	switch v[0] {
	case TagNull:
		return nil
	case TagInteger:
		return v.GetInteger()
	case TagUnsigned:
		return v.getUnsigned()
	case TagFloat:
		if number := v.getFloat(); isFinite(number) {
			return number
		}
	}
	return v.String()
}

// ToJSON is Value.ToJSON with this type's formatting, such as the fractional digits of a DATETIME.
func (t *Type) ToJSON(v Value) any {
	if t.class == classDatetime && !v.IsNull() && t.fits(v) {
		return formatDatetime(v.getUnixMicros(), t.scale)
	} else if t.class == classDuration && !v.IsNull() && t.fits(v) && t.scale > 0 {
		seconds, fraction, _ := strings.Cut(v.String(), ".")
		return seconds + "." + (fraction + "000000")[:max(t.scale, len(strings.TrimRight(fraction, "0")))]
	}
	return v.ToJSON()
}
