package backend

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A TIMESTAMP, and its literal default, are stored in UTC. A table converts them at its boundary, so that
// go-mysql-server sees only the session's time. That keeps keys distinct and in order only for a constant offset.

// getZoneOffset returns the offset of the session's time_zone from UTC. SYSTEM is UTC on every node.
func getZoneOffset(ctx *sql.Context) (time.Duration, error) {
	setting, err := ctx.GetSessionVariable(ctx, "time_zone")
	name, _ := setting.(string)
	if err != nil || strings.EqualFold(name, "SYSTEM") {
		return 0, err
	}
	if offset, err := sql.MySQLOffsetToDuration(name); err == nil {
		return offset, nil
	}
	location, err := time.LoadLocation(name)
	if err != nil {
		return 0, sql.ErrInvalidTimeZone.New(name)
	}
	first := time.Unix(0, 0).In(location)
	if _, end := first.ZoneBounds(); !end.IsZero() && end.Unix() < math.MaxInt32 {
		return 0, NewUnsupportedError(fmt.Sprintf("a TIMESTAMP column under time_zone '%s', whose offset varies,", name),
			"set time_zone to an offset such as '+01:00', or to '+00:00' and use CONVERT_TZ")
	}
	_, seconds := first.Zone()
	return time.Duration(seconds) * time.Second, nil
}

// getTableZoneOffset is getZoneOffset, but zero in any zone for a table without a TIMESTAMP.
func getTableZoneOffset(ctx *sql.Context, definition *schema.Table) (time.Duration, error) {
	if !slices.ContainsFunc(definition.Columns, func(column *schema.Column) bool { return column.Type.IsTimestamp() }) {
		return 0, nil
	}
	return getZoneOffset(ctx)
}

// convertDefaultToUTC returns the stored form of a default that the session declares for a column of columnType.
func convertDefaultToUTC(ctx *sql.Context, columnType *value.Type, declared schema.Expression) (schema.Expression, error) {
	if !columnType.IsTimestamp() {
		return declared, nil
	}
	offset, err := getZoneOffset(ctx)
	return convertTimeLiteral(declared, columnType.WithZoneOffset(offset), columnType), err
}

// convertTimeLiteral converts a literal between two zones of one type, and returns any other expression unchanged.
func convertTimeLiteral(literal schema.Expression, from, to *value.Type) schema.Expression {
	if from == to {
		return literal
	}
	kind, text := sqlparser.NewStringTokenizer(literal.Text).Scan()
	encoded, err := from.Encode(string(text))
	if kind != sqlparser.STRING || err != nil {
		return literal
	}
	decoded, _ := to.Decode(encoded) // both types have the same stored values
	formatted, _ := to.GetSQLType().SQL(nil, nil, decoded)
	literal.Text = "'" + formatted.ToString() + "'"
	return literal
}

// checkTimestampConversion refuses a change of type that the catalog, which converts in UTC, would get wrong.
func checkTimestampConversion(ctx *sql.Context, from, to *value.Type) error {
	if from.IsTimestamp() == to.IsTimestamp() {
		return nil
	}
	offset, err := getZoneOffset(ctx)
	if offset != 0 {
		return NewUnsupportedError("changing a type to or from TIMESTAMP outside UTC",
			"SET time_zone = '+00:00', change the type, and UPDATE the column with CONVERT_TZ")
	}
	return err
}
