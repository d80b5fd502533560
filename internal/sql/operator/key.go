package operator

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/typing"
)

// nullLength replaces the length that follows each value in a key.
const nullLength = math.MaxUint32

// AppendKey appends a form of value that is equal exactly for the values that are equal in valueType.
func AppendKey(ctx *sql.Context, key []byte, valueType sql.Type, value any) (_ []byte, err error) {
	start := len(key)
	switch value := value.(type) {
	case nil:
		return binary.LittleEndian.AppendUint32(key, nullLength), nil
	case string:
		if typing.IsCollated(valueType) {
			key = typing.AppendCollatedKey(key, valueType, value)
		} else {
			key = append(key, value...)
		}
	case []byte:
		key = append(key, value...)
	case int64:
		key = strconv.AppendInt(key, value, 10)
	case int32:
		key = strconv.AppendInt(key, int64(value), 10)
	case bool:
		if key = append(key, '0'); value {
			key[start] = '1'
		}
	case float64:
		key = strconv.AppendFloat(key, value+0, 'f', -1, 64) // the addition turns -0 into 0
	case *apd.Decimal:
		reduced, _ := new(apd.Decimal).Reduce(value)
		key = reduced.Append(key, 'f')
	case time.Time:
		key = strconv.AppendInt(key, value.UnixMicro(), 10)
	case sql.JSONWrapper:
		key, err = typing.AppendJSONKey(ctx, key, value)
	default:
		key = fmt.Append(key, value)
	}
	return binary.LittleEndian.AppendUint32(key, uint32(len(key)-start)), err
}

// keyEncoder computes the keys of rows.
type keyEncoder struct {
	// expressions give the values of a key. Without any, those are the last len(types) values of the row: in a
	// subquery, a row starts with the enclosing query's.
	expressions []sql.Expression
	types       []sql.Type
	key         []byte
	hasNull     bool // of the last key
}

func newExpressionEncoder(ctx *sql.Context, expressions []sql.Expression) *keyEncoder {
	encoder := &keyEncoder{expressions: expressions}
	for _, encoded := range expressions {
		encoder.types = append(encoder.types, typing.GetCollatedType(ctx, encoded))
	}
	return encoder
}

func newRowEncoder(columns sql.Schema) *keyEncoder {
	encoder := new(keyEncoder)
	for _, column := range columns {
		encoder.types = append(encoder.types, column.Type)
	}
	return encoder
}

// encodeRow returns a key that is valid until the next call.
func (e *keyEncoder) encodeRow(ctx *sql.Context, row sql.Row) (_ []byte, err error) {
	e.key, e.hasNull = e.key[:0], false
	for i, valueType := range e.types {
		var value any
		if len(e.expressions) == 0 {
			value = row[len(row)-len(e.types)+i]
		} else if value, err = e.expressions[i].Eval(ctx, row); err != nil {
			return nil, err
		}
		if e.key, err = AppendKey(ctx, e.key, valueType, value); err != nil {
			return nil, err
		}
		e.hasNull = e.hasNull || value == nil
	}
	return e.key, nil
}
