package typing

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// This file reads the strings that a statement assigns to a column of another type, by the rules of CAST.

// ConvertAssigned returns assigned in the form in which a column of columnType takes it, or nil if that is its own.
// go-mysql-server converts a value without its type, so that an ENUM would become its ordinal, and a date its Unix time.
func ConvertAssigned(ctx *sql.Context, assigned sql.Expression, columnType sql.Type) sql.Expression {
	if _, isConverted := assigned.(*assignedText); isConverted {
		return nil
	} else if subquery, isSubquery := assigned.(*plan.Subquery); isSubquery && IsNumeric(columnType) && FindSelectedHexadecimal(subquery.Query, 0) != nil {
		return nil // go-mysql-server reads its bytes as a number
	}
	switch sourceClass, columnClass := getClass(assigned.Type(ctx)), getClass(columnType); {
	case isBinaryLiteral(assigned) && IsNumeric(columnType):
		if digits, _ := assigned.(*expression.Literal).Value().([]byte); len(digits) > 0 && len(digits) <= maxHexadecimalBytes {
			return readHexadecimal(assigned)
		}
	case sourceClass == classBinary && (IsNumeric(columnType) || columnClass.isTemporal()):
		text := Coerce(ctx, assigned, types.LongText)
		return cmp.Or(ConvertAssigned(ctx, text, columnType), text)
	case columnClass == classJSON && (sourceClass.isNumber() || sourceClass.isTemporal()):
		return &refusedDocument{Conversion{assigned, columnType}}
	case columnClass == classJSON && sourceClass == classLabels:
		return CoerceToText(ctx, assigned)
	case (sourceClass == classText || sourceClass == classJSON && columnClass.isTemporal()) && (columnClass.isTemporal() || types.IsYear(columnType)),
		sourceClass == classText && columnClass == classLabels:
		return &assignedText{cmp.Or(ConvertStoredResult(ctx, assigned, columnType), assigned), columnType}
	case sourceClass == classDouble && types.IsInteger(columnType):
		if _, isConverted := assigned.(*assignedInteger); !isConverted {
			return &assignedInteger{definitions["round"].newCall(ctx, &namedCall{name: "round", arguments: []sql.Expression{assigned}})} // half to even
		}
	}
	return ConvertStoredResult(ctx, assigned, columnType)
}

const maxHexadecimalBytes = 8

// refusedDocument fails unless its value, a number, date or time that is assigned to JSON, is NULL.
type refusedDocument struct{ Conversion }

func (r *refusedDocument) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &refusedDocument{Conversion{children[0], r.Target}}, nil
}

func (r *refusedDocument) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	const errorInvalidJSONText = 3140
	if assigned, err := r.Expression.Eval(ctx, row); assigned == nil || err != nil {
		return nil, err
	}
	return nil, mysql.NewSQLError(errorInvalidJSONText, "22032", "Invalid JSON text: a value of type %s is no JSON text; write CAST(value AS JSON)", r.Expression.Type(ctx))
}

// assignedText reads a text that columnType would refuse only for its delimiters or surrounding spaces. It leaves any other to the column.
type assignedText struct {
	sql.Expression
	columnType sql.Type
}

func (a *assignedText) Children() []sql.Expression { return []sql.Expression{a.Expression} }

func (a *assignedText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedText{children[0], a.columnType}, nil
}

func (a *assignedText) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := a.Expression.Eval(ctx, row)
	text, isText := assigned.(string)
	if !isText || err != nil {
		return assigned, err
	} else if converted, inRange, err := a.columnType.Convert(ctx, text); err == nil && inRange == sql.InRange && types.IsTime(a.columnType) {
		return converted, nil
	} else if err == nil || inRange != sql.InRange {
		return text, nil
	}
	switch trimmed := strings.TrimSpace(text); {
	case types.IsSet(a.columnType): // digits that are no label are the bits of its members
		if bits, err := strconv.ParseUint(text, 10, 64); err == nil {
			return bits, nil
		}
		return text, nil
	case types.IsEnum(a.columnType):
		return cmp.Or(strings.TrimRight(text, " "), text), nil
	case types.IsYear(a.columnType):
		return cmp.Or(trimmed, text), nil
	case isWholeTemporal(trimmed, a.columnType):
		converted, err := ReadLeadingValue(ctx, trimmed, a.columnType)
		return cmp.Or(converted, assigned), err
	default:
		return text, nil
	}
}

// isWholeTemporal reports whether CAST to target, a date or TIME, would read all of text.
func isWholeTemporal(text string, target sql.Type) bool {
	patterns := []*regexp.Regexp{delimitedDatePattern, longDatePattern, shortDatePattern}
	if getClass(target) == classTime && !hasDate(text, types.LongText) {
		text, patterns = strings.TrimPrefix(text, "-"), []*regexp.Regexp{delimitedTimePattern}
		if strings.Trim(text, "0123456789.") == "" {
			text, patterns = "000"+text, []*regexp.Regexp{compactTimePattern}
		}
	}
	for _, pattern := range patterns {
		if match := pattern.FindString(text); match != "" {
			return match == text
		}
	}
	return false
}

// ReadLeadingValue returns the number, date or TIME at the start of assigned, for a column of columnType. It returns nil if assigned is
// no text, if the column has another type, or if the text starts with no date or TIME.
func ReadLeadingValue(ctx *sql.Context, assigned any, columnType sql.Type) (any, error) {
	if document, isDocument := assigned.(types.JSONDocument); isDocument {
		assigned = document.Val
	}
	text, isText := assigned.(string)
	if !isText {
		return nil, nil
	}
	switch columnClass := getClass(columnType); {
	case columnClass == classDouble:
		return convertValue(ctx, text, types.LongText, types.Float64)
	case IsNumeric(columnType):
		return convertValue(ctx, text, types.LongText, newDecimalType(types.DecimalTypeMaxScale))
	case types.IsYear(columnType):
		return convertValue(ctx, text, types.LongText, types.Int64)
	case !columnClass.isTemporal():
		return nil, nil
	}
	if !isWholeTemporal(strings.TrimSpace(text), columnType) {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect %s value: '%s'", columnType, text)
	}
	if getClass(columnType) == classTime {
		return convertValue(ctx, text, types.LongText, newTimeType(maxTimePrecision))
	}
	return convertValue(ctx, text, types.LongText, types.DatetimeMaxPrecision)
}

// GetAssignedType returns the type that NewAssignedConstant takes for a value of type source. isLiteral is true for that of a literal.
func GetAssignedType(source sql.Type, isLiteral bool) sql.Type {
	if !isLiteral && types.LongBlob.Equals(source) {
		return types.MediumBlob
	}
	return source
}

// NewAssignedConstant returns the operand of ConvertAssigned for a value of type source. A LONGBLOB stands for a literal such as 0x41.
func NewAssignedConstant(assigned any, source sql.Type) sql.Expression {
	if literal := expression.NewLiteral(assigned, source); isBinaryLiteral(literal) {
		return literal
	}
	return &Variable{Value: assigned, ValueType: source}
}

// FindSelectedHexadecimal returns the literal such as 0x41 that is the column at index of query, or nil.
func FindSelectedHexadecimal(query sql.Node, index int) (literal sql.Expression) {
	selectCount := 0
	if selectsMatch(query, index, func(selected sql.Expression, _ sql.Node) bool {
		literal, selectCount = selected, selectCount+1
		return isBinaryLiteral(selected)
	}) && selectCount == 1 {
		return literal
	}
	return nil
}
