package value

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// IsTimestamp reports whether t is a TIMESTAMP, whose values are stored in UTC.
func (t *Type) IsTimestamp() bool { return t.baseType == sqltypes.Timestamp }

// WithZoneOffset returns a type whose Encode takes, and whose Decode returns, a TIMESTAMP in the time zone that is
// offset east of UTC. Its SQL type is a DATETIME, because such a time can be outside the range of a TIMESTAMP.
func (t *Type) WithZoneOffset(offset time.Duration) *Type {
	if offset == 0 || !t.IsTimestamp() {
		return t
	}
	zoned := *t
	zoned.sqlType, zoned.zoneOffset = types.MustCreateDatetimeType(sqltypes.Datetime, t.scale), offset
	return &zoned
}

// shiftTime adds offset to any time but 0000-00-00.
func shiftTime(unixMicros int64, offset time.Duration) int64 {
	if unixMicros == zeroUnixMicros {
		return unixMicros
	}
	return unixMicros + offset.Microseconds()
}
