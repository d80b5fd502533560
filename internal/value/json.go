package value

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// ParseJSON is go-mysql-server's JSON conversion, except that it keeps integers that float64 would round.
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
		if math.Abs(number) >= 1<<53 {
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
	}
	return v.ToJSON()
}
