package engine

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/plancache"
)

// This file counts the parameters of a prepared statement, and corrects how the protocol library decodes them.

const errorTooManyPlaceholders = 1390

// declareParameters sets the parameter count of prepare to the number of placeholders in text.
func declareParameters(prepare *mysql.PrepareData, text string) error {
	count := 0
	tokenizer := sqlparser.NewStringTokenizer(text)
	for token, _ := tokenizer.Scan(); token != 0 && token != sqlparser.LEX_ERROR; token, _ = tokenizer.Scan() {
		if token == sqlparser.VALUE_ARG {
			count++
		}
	}
	if count > math.MaxUint16 {
		return mysql.NewSQLError(errorTooManyPlaceholders, "", "the statement has %d placeholders, above the limit of %d", count, math.MaxUint16)
	}
	prepare.ParamsCount, prepare.ParamsType, prepare.BindVars = uint16(count), make([]int32, count), map[string]*query.BindVariable{}
	return nil
}

// convertParameters returns the literal of each parameter of an execution, by name.
func convertParameters(ctx *sql.Context, prepare *mysql.PrepareData) (map[string]sqlparser.Expr, error) {
	bindings, byteCount := make(map[string]sqlparser.Expr, len(prepare.ParamsType)), 0
	for index, declaredType := range prepare.ParamsType {
		name := plancache.GetArgumentName(index)
		converted, err := sqltypes.BindVariableToValue(prepare.BindVars[name])
		if err != nil {
			return nil, err
		}
		if byteCount += converted.Len(); byteCount > MaxPacketBytes {
			return nil, errPacketTooLarge
		}
		if declared := query.Type(declaredType); declared == sqltypes.VarChar || declared == sqltypes.Char {
			if err := checkClientText(ctx, encodings.BytesToString(converted.Raw())); err != nil {
				return nil, err
			}
		}
		if bindings[name], err = sqlparser.ExprFromValue(restoreParameter(converted, query.Type(declaredType))); err != nil {
			return nil, err
		}
	}
	return bindings, nil
}

// restoreParameter returns the value that the client sent. The library decodes a DECIMAL as a string, which
// arithmetic would round to a DOUBLE, and writes the fields of a date or time without leading zeros.
func restoreParameter(decoded sqltypes.Value, declaredType query.Type) sqltypes.Value {
	if decoded.IsNull() {
		return decoded
	}
	switch declaredType {
	case sqltypes.Decimal:
		// The parser reads a number without a point as an integer, and makes one beyond 64 bits a DECIMAL.
		if !strings.ContainsAny(decoded.ToString(), ".eE") {
			return sqltypes.MakeTrusted(sqltypes.Int64, decoded.Raw())
		}
		return sqltypes.MakeTrusted(sqltypes.Decimal, decoded.Raw())
	case sqltypes.Date:
		return sqltypes.NewVarChar(formatDatetime(decoded.ToString())[:len(time.DateOnly)])
	case sqltypes.Datetime, sqltypes.Timestamp:
		return sqltypes.NewVarChar(formatDatetime(decoded.ToString()))
	case sqltypes.Time:
		magnitude := strings.TrimPrefix(decoded.ToString(), "-")
		return sqltypes.NewVarChar(strings.TrimSuffix(decoded.ToString(), magnitude) + formatTime(magnitude))
	}
	return decoded
}

// formatDatetime pads the fields of the library's text of a date, with or without a time. A missing field is zero.
func formatDatetime(decoded string) string {
	date, timeOfDay, _ := strings.Cut(decoded, " ")
	var year, month, day int
	_, _ = fmt.Sscanf(date, "%d-%d-%d", &year, &month, &day)
	return fmt.Sprintf("%04d-%02d-%02d %s", year, month, day, formatTime(timeOfDay))
}

// formatTime is formatDatetime for a time. The number after the point is microseconds, so ".5000" is 5 ms.
func formatTime(decoded string) string {
	var hours, minutes, seconds, microseconds int
	_, _ = fmt.Sscanf(decoded, "%d:%d:%d.%d", &hours, &minutes, &seconds, &microseconds)
	return strings.TrimSuffix(fmt.Sprintf("%02d:%02d:%02d.%06d", hours, minutes, seconds, microseconds), ".000000")
}
