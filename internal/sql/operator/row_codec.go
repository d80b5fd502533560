package operator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/base/wire"
)

// rowCodec encodes the rows of one statement for a temporary file. It restores each Go type, because a computed value need not fit the
// type of its column.
type rowCodec struct {
	// retained holds the values of other types, such as geometry. A record has their indexes.
	retained []any
}

const (
	tagNull = iota
	tagFalse
	tagTrue
	tagString
	tagBytes
	tagDecimal
	tagTime
	tagDocument
	// These are followed by a varint.
	tagArray
	tagObject
	tagRetained
	tagInt
	tagInt8
	tagInt16
	tagInt32
	tagInt64
	tagUint8
	tagUint16
	tagUint32
	tagUint64
	tagFloat32
	tagFloat64
	tagTimespan
)

const checksumBytes = 4

var errDamagedRecord = errors.New("a temporary file of GROUP BY has a wrong checksum; check the disk, and run the statement again")

func appendNumber[Number ~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](record []byte, tag byte, number Number) []byte {
	return binary.AppendVarint(append(record, tag), int64(number))
}

// encodeRow reuses buffer.
func (c *rowCodec) encodeRow(buffer []byte, row sql.Row) []byte {
	record := c.appendValue(buffer[:0], []any(row))
	return binary.LittleEndian.AppendUint32(record, uint32(xxhash.Sum64(record)))
}

func (c *rowCodec) appendValue(record []byte, element any) []byte {
	switch element := element.(type) {
	case nil:
		return append(record, tagNull)
	case bool:
		if element {
			return append(record, tagTrue)
		}
		return append(record, tagFalse)
	case string:
		return wire.AppendBytes(append(record, tagString), element)
	case []byte:
		return wire.AppendBytes(append(record, tagBytes), element)
	case *apd.Decimal:
		return wire.AppendBytes(append(record, tagDecimal), element.String())
	case time.Time:
		if encoded, err := element.MarshalBinary(); err == nil {
			return wire.AppendBytes(append(record, tagTime), encoded)
		}
	case types.JSONDocument:
		return c.appendValue(append(record, tagDocument), element.Val)
	case []any:
		record = appendNumber(record, tagArray, len(element))
		for _, member := range element {
			record = c.appendValue(record, member)
		}
		return record
	case map[string]any:
		record = appendNumber(record, tagObject, len(element))
		for name, member := range element {
			record = c.appendValue(wire.AppendBytes(record, name), member)
		}
		return record
	case int:
		return appendNumber(record, tagInt, element)
	case int8:
		return appendNumber(record, tagInt8, element)
	case int16:
		return appendNumber(record, tagInt16, element)
	case int32:
		return appendNumber(record, tagInt32, element)
	case int64:
		return appendNumber(record, tagInt64, element)
	case uint8:
		return appendNumber(record, tagUint8, element)
	case uint16:
		return appendNumber(record, tagUint16, element)
	case uint32:
		return appendNumber(record, tagUint32, element)
	case uint64:
		return appendNumber(record, tagUint64, element)
	case types.Timespan:
		return appendNumber(record, tagTimespan, element)
	case float32:
		return appendNumber(record, tagFloat32, math.Float32bits(element))
	case float64:
		return appendNumber(record, tagFloat64, math.Float64bits(element))
	}
	c.retained = append(c.retained, element)
	return appendNumber(record, tagRetained, len(c.retained)-1)
}

func (c *rowCodec) decodeRow(record []byte) (sql.Row, error) {
	end := len(record) - checksumBytes
	if end <= 0 || uint32(xxhash.Sum64(record[:end])) != binary.LittleEndian.Uint32(record[end:]) {
		return nil, errDamagedRecord
	}
	reader := wire.NewReader(record[:end])
	return c.readValue(&reader).([]any), reader.Err()
}

func (c *rowCodec) readValue(reader *wire.Reader) any {
	switch tag := reader.ReadUvarint(); tag {
	case tagNull:
		return nil
	case tagFalse, tagTrue:
		return tag == tagTrue
	case tagString:
		return string(reader.ReadBytes())
	case tagBytes:
		return bytes.Clone(reader.ReadBytes())
	case tagDecimal:
		number := new(apd.Decimal)
		_ = number.UnmarshalText(reader.ReadBytes()) // it is a result of String
		return number
	case tagTime:
		var instant time.Time
		_ = instant.UnmarshalBinary(reader.ReadBytes()) // it is a result of MarshalBinary
		return instant
	case tagDocument:
		return types.JSONDocument{Val: c.readValue(reader)}
	case tagArray:
		array := make([]any, reader.ReadVarint())
		for index := range array {
			array[index] = c.readValue(reader)
		}
		return array
	case tagObject:
		object := map[string]any{}
		for range reader.ReadVarint() {
			name := string(reader.ReadBytes())
			object[name] = c.readValue(reader)
		}
		return object
	case tagRetained:
		return c.retained[reader.ReadVarint()]
	default:
		return decodeNumber(byte(tag), reader.ReadVarint())
	}
}

func decodeNumber(tag byte, number int64) any {
	switch tag {
	case tagInt:
		return int(number)
	case tagInt8:
		return int8(number)
	case tagInt16:
		return int16(number)
	case tagInt32:
		return int32(number)
	case tagUint8:
		return uint8(number)
	case tagUint16:
		return uint16(number)
	case tagUint32:
		return uint32(number)
	case tagUint64:
		return uint64(number)
	case tagTimespan:
		return types.Timespan(number)
	case tagFloat32:
		return math.Float32frombits(uint32(number))
	case tagFloat64:
		return math.Float64frombits(uint64(number))
	default:
		return number
	}
}
