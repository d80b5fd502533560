package plancache

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// getAssignedType returns a type that holds the value of any literal of a kind.
func getAssignedType(ctx *sql.Context, assigned argument) sql.Type {
	switch {
	case assigned.kind == sqlparser.StrVal:
		return types.CreateLongText(ctx.GetCollation())
	case assigned.kind == sqlparser.IntVal:
		return types.Int64
	case strings.Contains(assigned.text, "e"):
		return types.Float64
	default:
		return types.InternalDecimalType
	}
}

// convertAssigned returns the value that the binder gives the literal, or nil if valueType is not of its kind.
func convertAssigned(ctx *sql.Context, assigned argument, valueType sql.Type) any {
	switch assigned.kind {
	case sqlparser.StrVal:
		return strings.Clone(assigned.text) // a row must not keep the whole statement in memory
	case sqlparser.IntVal:
		if number, err := strconv.ParseInt(assigned.text, 10, 64); err == nil {
			return number
		}
	case sqlparser.FloatVal:
		literal := planbuilder.New(ctx, nil, nil).ConvertVal(assigned.toLiteral().(*sqlparser.SQLVal)).(*expression.Literal)
		if types.IsDecimal(literal.Typ) && types.IsDecimal(valueType) || literal.Typ.Equals(valueType) {
			return literal.Value()
		}
	}
	return nil
}

// isComparable reports whether comparing a column with a literal of a kind, whose text is that of one of the column's
// values, is the same as comparing it with that value. A FLOAT's text is rounded, and a number converts a text column.
func isComparable(columnType sql.Type, kind sqlparser.ValType) bool {
	return types.IsInteger(columnType) || types.IsDecimal(columnType) ||
		kind == sqlparser.StrVal && (types.IsTextOnly(columnType) || types.IsTime(columnType) || types.IsEnum(columnType))
}

// convertCompared returns the value of columnType whose text is that of the literal, or nil if there is none. A
// DECIMAL or a time can lack trailing zeros.
func convertCompared(ctx *sql.Context, compared argument, columnType sql.Type) any {
	converted, inRange, err := columnType.Convert(ctx, compared.text)
	if err != nil || inRange != sql.InRange {
		return nil
	} else if converted == any(compared.text) {
		return converted
	}
	formatted, err := columnType.SQL(ctx, nil, converted)
	rest, hasPrefix := strings.CutPrefix(formatted.ToString(), compared.text)
	if compared.text != "" && (types.IsDecimal(columnType) || types.IsTime(columnType)) {
		rest = strings.Trim(rest, "0.: ")
	}
	if err != nil || !hasPrefix || rest != "" {
		return nil
	}
	return converted
}
