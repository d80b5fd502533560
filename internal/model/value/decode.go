package value

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// ErrUnresolvedReference reports a Reference where its content is needed.
var ErrUnresolvedReference = errors.New("the content of a lazy value is not available here")

// Decode returns the go-mysql-server value of v, which must fit this type. The result does not alias v.
func (t *Type) Decode(v Value) (any, error) {
	if v.IsNull() {
		return nil, nil
	}
	var storage [uuidTextLength]byte
	switch {
	case t.class == classText && v.isText():
		return string(v.getText(&storage)), nil
	case t.class == classJSON && v[0] == TagJSON:
		return ParseJSON(v.GetPayload())
	case v[0] == TagReference:
		return nil, ErrUnresolvedReference
	case !t.fits(v):
		return nil, t.newFitError()
	}
	switch t.class {
	case classInteger:
		return t.decodeInteger(v), nil
	case classFloat:
		if t.baseType == sqltypes.Float32 {
			return float32(v.getFloat()), nil
		}
		return v.getFloat(), nil
	case classDecimal:
		decimal, _, err := apd.NewFromString(string(v.GetPayload()))
		return decimal, err
	case classDate, classDatetime:
		return time.UnixMicro(shiftTime(v.getUnixMicros(), t.zoneOffset)).UTC(), nil
	case classDuration:
		return types.Timespan(v.GetInteger()), nil
	case classEnum:
		return uint16(t.ordinals[string(v.getText(&storage))]), nil
	case classSet:
		bits, _ := t.getSetBits(v.getText(&storage))
		return bits, nil
	case classGeometry:
		return t.convert(v.GetPayload())
	default:
		return bytes.Clone(v.GetPayload()), nil
	}
}

func (t *Type) decodeInteger(v Value) any {
	if v[0] == TagUnsigned {
		return v.getUnsigned()
	}
	switch number := v.GetInteger(); t.baseType {
	case sqltypes.Int8:
		return int8(number)
	case sqltypes.Int16, sqltypes.Year:
		return int16(number)
	case sqltypes.Int24, sqltypes.Int32:
		return int32(number)
	case sqltypes.Int64:
		return number
	case sqltypes.Uint8:
		return uint8(number)
	case sqltypes.Uint16:
		return uint16(number)
	case sqltypes.Uint24, sqltypes.Uint32:
		return uint32(number)
	default:
		return uint64(number)
	}
}
