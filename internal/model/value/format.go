package value

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// String returns v as MySQL's text, without quotes. Binary strings and geometries are hexadecimal.
func (v Value) String() string {
	switch v[0] {
	case TagNull:
		return "NULL"
	case TagInteger:
		return strconv.FormatInt(v.GetInteger(), 10)
	case TagUnsigned:
		return strconv.FormatUint(v.getUnsigned(), 10)
	case TagFloat:
		return strconv.FormatFloat(v.getFloat(), 'f', -1, 64)
	case TagDate:
		return formatDatetime(v.getUnixMicros(), 0)[:len(time.DateOnly)]
	case TagSeconds:
		return formatDatetime(v.getUnixMicros(), 0)
	case TagDatetime:
		return formatDatetime(v.getUnixMicros(), maxPrecision)
	case TagDuration:
		return types.Time.MicrosecondsToTimespan(min(max(v.GetInteger(), -maxDuration), maxDuration)).String()
	case TagReference:
		return v.GetReference().String()
	case TagBytes, TagGeometry:
		return "0x" + hex.EncodeToString(v.GetPayload())
	default:
		return string(v.getText(new([uuidTextLength]byte)))
	}
}

func formatDatetime(unixMicros int64, precision int) string {
	length := len(time.DateTime)
	if precision > 0 {
		length += 1 + precision
	}
	if unixMicros == zeroUnixMicros {
		return "0000-00-00 00:00:00.000000"[:length]
	}
	return time.UnixMicro(unixMicros).UTC().Format("2006-01-02 15:04:05.000000"[:length])
}
