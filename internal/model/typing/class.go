package typing

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/value"
)

// class is a family of types whose values convert alike.
type class int

const (
	classOther class = iota // a row, a geometry, or a parameter without a value
	classNull
	classInteger // with YEAR and BIT
	classDecimal
	classDouble
	classText
	classBinary
	classLabels // ENUM and SET
	classDate   // with DATETIME and TIMESTAMP
	classTime
	classJSON
)

// maxTimePrecision is the greatest number of fractional digits of a second.
const maxTimePrecision = 6

func getClass(sqlType sql.Type) class {
	if sqlType == nil {
		return classOther
	}
	switch base := sqlType.Type(); base {
	case sqltypes.Null:
		return classNull
	case sqltypes.Decimal:
		return classDecimal
	case sqltypes.Float32, sqltypes.Float64:
		return classDouble
	case sqltypes.Char, sqltypes.VarChar, sqltypes.Text:
		return classText
	case sqltypes.Binary, sqltypes.VarBinary, sqltypes.Blob:
		return classBinary
	case sqltypes.Enum, sqltypes.Set:
		return classLabels
	case sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp:
		return classDate
	case sqltypes.Time:
		return classTime
	case sqltypes.TypeJSON:
		return classJSON
	default:
		if sqltypes.IsIntegral(base) || base == sqltypes.Bit {
			return classInteger
		}
		return classOther
	}
}

func (c class) isExact() bool    { return c == classInteger || c == classDecimal }
func (c class) isNumber() bool   { return c.isExact() || c == classDouble }
func (c class) isString() bool   { return c == classText || c == classBinary || c == classLabels }
func (c class) isTemporal() bool { return c == classDate || c == classTime }

// IsNumeric reports whether sqlType is an integer, DECIMAL, FLOAT or DOUBLE. Unlike types.IsNumber, it excludes BIT and YEAR.
func IsNumeric(sqlType sql.Type) bool { return types.IsInteger(sqlType) || isFractional(sqlType) }

func isFractional(number sql.Type) bool { return types.IsDecimal(number) || types.IsFloat(number) }
func hasLabels(sqlType sql.Type) bool   { return getClass(sqlType) == classLabels }

// getScale returns the number of fractional digits of an exact number or a time.
func getScale(sqlType sql.Type) int {
	switch sqlType := sqlType.(type) {
	case sql.DecimalType:
		return int(sqlType.Scale())
	case sql.DatetimeType:
		return sqlType.Precision()
	case value.TimeType:
		return sqlType.Precision
	case types.TimespanType_:
		return maxTimePrecision
	default:
		return 0
	}
}

func newDecimalType(scale int) sql.Type {
	return types.MustCreateColumnDecimalType(types.DecimalTypeMaxPrecision, uint8(min(max(scale, 0), types.DecimalTypeMaxScale)))
}

func newDatetimeType(precision int) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, min(precision, maxTimePrecision))
}

func newTimeType(precision int) sql.Type {
	return value.TimeType{Precision: min(precision, maxTimePrecision)}
}

// GetCommonType returns the type in which MySQL compares values of two types, or nil if they are not both
// numbers, both dates or both text.
func GetCommonType(left, right sql.Type) sql.Type {
	switch {
	case IsNumeric(left) && IsNumeric(right), types.IsTime(left) && types.IsTime(right):
		return getComparisonType(getClass(left), getClass(right))
	case types.IsTextOnly(left) && types.IsTextOnly(right) && IsCollated(left) && !isLegacyVersion(value.GetCollation(left), value.GetCollation(right)):
		return value.GetCollation(left).GetComparisonType()
	case types.IsTextOnly(left) && types.IsTextOnly(right):
		return value.GetCollation(right).GetComparisonType()
	default:
		return nil
	}
}

func isLegacyVersion(collation, other value.Collation) bool {
	return collation.IsLegacy && collation.CollationID == other.CollationID
}

// getComparisonType returns the type in which values of two classes are compared, apart from its collation.
func getComparisonType(left, right class) sql.Type {
	switch {
	case left == classDate || right == classDate:
		return types.DatetimeMaxPrecision
	case left == classTime || right == classTime:
		return types.Time
	case left == classDouble || right == classDouble:
		return types.Float64
	case left.isExact() || right.isExact():
		return types.InternalDecimalType
	case left == classBinary || right == classBinary:
		return types.LongBlob
	default:
		return types.LongText
	}
}

// MergeTypes returns the type of an expression or column whose value is that of any of results.
func MergeTypes(ctx *sql.Context, results ...sql.Expression) sql.Type {
	merged := sql.Type(types.Null)
	for _, result := range results {
		merged = mergeTypePair(merged, result.Type(ctx))
	}
	if collation, _ := deriveCollation(ctx, results...); getClass(merged) == classText && collation != value.GetCollation(merged) {
		return collation.GetTextType()
	}
	return merged
}

func mergeTypePair(left, right sql.Type) sql.Type {
	leftClass, rightClass, scale := getClass(left), getClass(right), max(getScale(left), getScale(right))
	switch {
	case leftClass == classNull, rightClass == classOther:
		return right
	case rightClass == classNull, leftClass == classOther:
		return left
	case leftClass == classTime && rightClass == classTime:
		return newTimeType(scale)
	case left.Equals(right):
		return left
	case leftClass.isTemporal() && rightClass.isTemporal():
		return newDatetimeType(scale)
	case leftClass == classBinary || rightClass == classBinary:
		return types.LongBlob
	case left.Type() == sqltypes.VarChar && right.Type() == sqltypes.VarChar:
		return slices.MaxFunc([]sql.StringType{left.(sql.StringType), right.(sql.StringType)}, func(a, b sql.StringType) int {
			return cmp.Compare(a.Length(), b.Length())
		})
	case !leftClass.isNumber() || !rightClass.isNumber():
		return types.LongText
	case leftClass == classDouble || rightClass == classDouble:
		return types.Float64
	case leftClass == classDecimal || rightClass == classDecimal:
		return newDecimalType(scale)
	case !hasUnsignedRange(left) && !hasUnsignedRange(right):
		return types.Int64
	case types.IsSigned(left) || types.IsSigned(right):
		return newDecimalType(0)
	default:
		return types.Uint64
	}
}

// hasUnsignedRange reports whether an integer type has values that BIGINT lacks.
func hasUnsignedRange(integer sql.Type) bool {
	return integer.Type() == sqltypes.Uint64 || integer.Type() == sqltypes.Bit
}
