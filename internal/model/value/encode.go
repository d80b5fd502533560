package value

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/base/wire"
)

// ErrDoesNotFit reports a value that is outside its type's range or of another kind.
var ErrDoesNotFit = errors.New("value does not fit the type")

func (t *Type) newFitError() error { return fmt.Errorf("%w %s", ErrDoesNotFit, t.text) }

// Encode converts a go-mysql-server value, or text, to this type. It fails if the value does not fit.
// As in SQL, excess fractional digits are rounded.
func (t *Type) Encode(sqlValue any) (Value, error) {
	if sqlValue == nil {
		return Null, nil
	}
	if text, ok := sqlValue.(string); ok && t.class == classText {
		if v := t.encodeText(text); t.fits(v) {
			return v, nil
		}
	}
	if sqlValue == "0000" && t.baseType == sqltypes.Year {
		return FromInteger(0), nil // go-mysql-server reads it as 2000
	}
	converted, err := t.convert(sqlValue)
	if err != nil {
		return nil, err
	}
	v, err := t.encodeConverted(converted)
	if err != nil {
		return nil, err
	}
	if !t.fits(v) {
		return nil, t.newFitError()
	}
	return v, nil
}

// convert is sql.Type.Convert, after refusing the input that it would truncate silently or panic on.
func (t *Type) convert(sqlValue any) (any, error) {
	ctx := context.Background()
	if _, isJSON := sqlValue.(sql.JSONWrapper); !isJSON {
		var err error
		if sqlValue, err = sql.UnwrapAny(ctx, sqlValue); err != nil {
			return nil, err
		}
	}
	if t.class == classText || t.class == classGeometry || t.class == classJSON {
		if data, ok := GetStringBytes(sqlValue); ok {
			switch {
			case t.class == classJSON:
				return ParseJSON(data)
			case t.class == classText && !utf8.Valid(data):
				return nil, fmt.Errorf("%w: the text is not valid UTF-8", t.newFitError())
			case t.class == classText && !t.hasCharacters(data):
				return nil, fmt.Errorf("%w: character set %s lacks a character of the text; use utf8mb4", ErrUnknownCharacter, t.characterSet)
			case t.class == classGeometry && !IsGeometry(data):
				return nil, sql.ErrInvalidGISData.New(t.text)
			}
		}
	}
	converted, inRange, err := t.sqlType.Convert(ctx, sqlValue)
	if err == nil && inRange != sql.InRange {
		err = t.newFitError()
	}
	return converted, err
}

// GetStringBytes returns the bytes of a SQL value that is a text or binary string.
func GetStringBytes(sqlValue any) ([]byte, bool) {
	if text, ok := sqlValue.(string); ok {
		return []byte(text), true
	}
	data, ok := sqlValue.([]byte)
	return data, ok
}

func (t *Type) encodeConverted(converted any) (Value, error) {
	switch t.class {
	case classEnum:
		label, _ := t.sqlType.(sql.EnumType).At(int(converted.(uint16)))
		return FromText(label), nil
	case classSet:
		labels, err := t.sqlType.(sql.SetType).BitsToString(converted.(uint64))
		return FromText(labels), err
	}
	switch typed := converted.(type) {
	case int8:
		return FromInteger(int64(typed)), nil
	case int16:
		return FromInteger(int64(typed)), nil
	case int32:
		return FromInteger(int64(typed)), nil
	case int64:
		return FromInteger(typed), nil
	case uint8:
		return FromInteger(int64(typed)), nil
	case uint16:
		return FromInteger(int64(typed)), nil
	case uint32:
		return FromInteger(int64(typed)), nil
	case uint64:
		return appendUnsigned(nil, typed), nil
	case float32:
		return appendFloat(nil, widenFloat(float32(t.limits.roundFloat(widenFloat(typed))))), nil
	case float64:
		return appendFloat(nil, t.limits.roundFloat(typed)), nil
	case string:
		return t.encodeText(typed), nil
	case []byte:
		return FromBytes(typed), nil
	case time.Time:
		if t.class == classDate {
			return binary.AppendVarint(Value{TagDate}, typed.Unix()/secondsPerDay), nil
		}
		return appendDatetime(nil, shiftTime(typed.UnixMicro(), -t.zoneOffset)), nil
	case types.Timespan:
		return binary.AppendVarint(Value{TagDuration}, t.roundDuration(typed)), nil
	case *apd.Decimal:
		return t.encodeDecimal(typed)
	case types.GeometryValue:
		return wire.AppendBytes(Value{TagGeometry}, typed.Serialize()), nil
	case sql.JSONWrapper:
		text, err := types.JsonToMySqlBytes(context.Background(), typed)
		return wire.AppendBytes(Value{TagJSON}, text), err
	default:
		return nil, t.newFitError()
	}
}

// encodeText removes the trailing spaces of a CHAR, as MySQL does when it reads one.
func (t *Type) encodeText(text string) Value {
	if t.baseType == sqltypes.Char {
		text = strings.TrimRight(text, " ")
	}
	return FromText(text)
}

func (t *Type) encodeDecimal(decimal *apd.Decimal) (Value, error) {
	var rounded apd.Decimal
	if _, err := apd.BaseContext.WithPrecision(uint32(t.precision)).Quantize(&rounded, decimal, int32(-t.scale)); err != nil {
		return nil, t.newFitError()
	}
	rounded.Negative = rounded.Negative && !rounded.IsZero()
	return wire.AppendBytes(Value{TagDecimal}, rounded.Text('f')), nil
}

func appendUnsigned(buffer []byte, number uint64) []byte {
	if number <= math.MaxInt64 {
		return binary.AppendVarint(append(buffer, TagInteger), int64(number))
	}
	return binary.AppendUvarint(append(buffer, TagUnsigned), number)
}

func appendFloat(buffer []byte, number float64) []byte {
	if number == 0 {
		number = 0 // -0 equals 0 in SQL
	}
	return binary.BigEndian.AppendUint64(append(buffer, TagFloat), math.Float64bits(number))
}

func appendDatetime(buffer []byte, unixMicros int64) []byte {
	if unixMicros%microsPerSecond == 0 {
		return binary.AppendVarint(append(buffer, TagSeconds), unixMicros/microsPerSecond)
	}
	return binary.AppendVarint(append(buffer, TagDatetime), unixMicros)
}

// widenFloat returns the float64 with the same shortest decimal text as number. A FLOAT is stored so,
// which lets 0.1 stay 0.1 when it is shown without its type, or when its column becomes DECIMAL.
func widenFloat(number float32) float64 {
	var storage [24]byte
	wide, _ := strconv.ParseFloat(string(strconv.AppendFloat(storage[:0], float64(number), 'e', -1, 32)), 64)
	if float32(wide) != number {
		return float64(number) // rounding twice changed it
	}
	return wide
}

// GetZero returns the implicit default of a NOT NULL column of this type, or Null if it has none.
func (t *Type) GetZero() Value {
	zero := t.sqlType.Zero()
	switch t.class {
	case classEnum:
		zero = t.labels[0]
	case classJSON, classGeometry:
		return Null
	}
	v, err := t.Encode(zero)
	if err != nil {
		return Null
	}
	return v
}
