package typing

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/value"
)

// ConvertStoredResult is the part of ConvertAssigned that applies to the result of a generated column or default. Those results are
// replicated, and must not change.
func ConvertStoredResult(ctx *sql.Context, assigned sql.Expression, columnType sql.Type) sql.Expression {
	source := assigned.Type(ctx)
	switch sourceClass, columnClass := getClass(source), getClass(columnType); {
	case columnClass == classBinary && HasOtherEncoding(GetCollatedType(ctx, assigned)):
		return encodeText(ctx, assigned)
	case columnClass == classText && sourceClass == classBinary && HasOtherEncoding(columnType) && value.GetCollation(columnType).CharacterSet().MaxLength() == 1:
		return newCharacterSetConversion(assigned, value.GetCollation(columnType).CharacterSet())
	case columnClass == classText && source == types.Float32 && !IsLiteral(assigned):
		return &assignedFloat{Conversion{assigned, types.LongText}}
	case columnClass.isString() && (sourceClass.isTemporal() || types.IsYear(source) && columnClass != classLabels ||
		sourceClass == classLabels && !source.Equals(columnType)),
		columnClass == classText && isFractional(source) && !IsLiteral(assigned):
		return CoerceToText(ctx, assigned)
	case columnType.Type() == sqltypes.Geometry && source.Type() != sqltypes.Geometry:
		return ValidateGeometry(assigned, columnType)
	case sourceClass == classBinary && IsNumeric(columnType) && !types.IsBit(columnType) && !types.LongBlob.Equals(source): // that is the type of 0x41
		text := Coerce(ctx, assigned, types.LongText)
		return cmp.Or(ConvertStoredResult(ctx, text, columnType), text)
	case sourceClass.isTemporal() && IsNumeric(columnType):
		return CoerceToNumber(ctx, assigned)
	case columnClass.isTemporal() && sourceClass == classJSON:
		text := sql.Expression(&assignedJSONTime{Conversion{assigned, types.LongText}})
		return cmp.Or(ConvertStoredResult(ctx, text, columnType), text)
	case sourceClass == classJSON && IsNumeric(columnType):
		switch assigned.(type) {
		case *assignedJSONNumber, *assignedInteger:
		default:
			if assigned = (&assignedJSONNumber{assigned}); types.IsInteger(columnType) {
				return &assignedInteger{assigned}
			}
			return assigned
		}
	case sourceClass == classJSON && types.IsYear(columnType):
		return &Conversion{&Conversion{&assignedJSONNumber{assigned}, types.Float64}, types.Int64}
	case columnClass == classTime && sourceClass == classDate:
		return Coerce(ctx, assigned, newTimeType(getScale(source)))
	case columnClass == classTime && sourceClass == classDecimal: // go-mysql-server rounds it to whole seconds
		return CoerceToText(ctx, assigned)
	case columnClass == classDate && (sourceClass.isNumber() || sourceClass == classText):
		return &assignedDate{Conversion{assigned, types.DatetimeMaxPrecision}}
	case columnClass == classLabels && sourceClass == classText && getCollationAsText(ctx, columnType).HasExpansions():
		if _, isConverted := assigned.(*assignedLabels); !isConverted {
			return &assignedLabels{Conversion{assigned, columnType}}
		}
	case columnClass == classLabels && sourceClass == classDouble: // go-mysql-server leaves a negative one to the processor
		return Coerce(ctx, definitions["floor"].newCall(ctx, &namedCall{arguments: []sql.Expression{assigned}}), types.Int64)
	case types.IsInteger(columnType) && sourceClass == classText, columnClass == classInteger && sourceClass == classDouble:
		if _, isConverted := assigned.(*assignedInteger); !isConverted {
			return &assignedInteger{assigned}
		}
	case sourceClass == classDecimal && (columnClass == classDouble || columnClass == classDecimal && getScale(columnType) > getScale(source)):
		if unrounded := exposeDigits(assigned); !IsIdentical(unrounded, assigned) {
			return unrounded
		}
	}
	return nil
}

// assignedFloat is the shortest text that identifies a FLOAT. The text that a string function reads has only six digits.
type assignedFloat struct{ Conversion }

func (a *assignedFloat) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedFloat{Conversion{children[0], a.Target}}, nil
}

func (a *assignedFloat) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	number, err := (&Conversion{a.Expression, types.Float64}).Eval(ctx, row)
	if number == nil || err != nil {
		return nil, err
	}
	shortest, err := strconv.ParseFloat(strconv.FormatFloat(number.(float64), 'g', -1, 32), 64)
	return FormatDouble(shortest), err
}

// assignedJSONTime is the text of a JSON value that a date or TIME column reads.
type assignedJSONTime struct{ Conversion }

func (a *assignedJSONTime) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedJSONTime{Conversion{children[0], a.Target}}, nil
}

func (a *assignedJSONTime) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := a.Expression.Eval(ctx, row)
	if assigned == nil || err != nil {
		return nil, err
	}
	return formatTemporalText(ctx, assigned, types.JSON)
}

// assignedJSONNumber raises the warning that fails a strict write if its value is a JSON null, which a numeric column stores as 0.
type assignedJSONNumber struct{ sql.Expression }

func (a *assignedJSONNumber) Children() []sql.Expression { return []sql.Expression{a.Expression} }

func (a *assignedJSONNumber) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedJSONNumber{children[0]}, nil
}

func (a *assignedJSONNumber) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := a.Expression.Eval(ctx, row)
	if document, isDocument := assigned.(sql.JSONWrapper); isDocument && err == nil {
		var scalar any
		if scalar, err = document.ToInterface(ctx); scalar == nil && err == nil {
			ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect numeric value: JSON null; use JSON_VALUE to get NULL")
			return types.JSONDocument{Val: 0.0}, nil
		}
	}
	return assigned, err
}

var utcSuffixPattern = regexp.MustCompile(`(\d)Z$`)

// assignedDate reads a number, or text of digits or with an offset, as a date. Outside strict mode, the empty string is the zero date. It leaves any
// other value to the column's type, which refuses what is no date.
type assignedDate struct{ Conversion }

func (a *assignedDate) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedDate{Conversion{children[0], a.Target}}, nil
}

func (a *assignedDate) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := a.Expression.Eval(ctx, row)
	if text, isText := assigned.(string); isText && text == "" && !sql.LoadSqlMode(ctx).Strict() {
		return types.ZeroTime, err
	} else if zoned := utcSuffixPattern.ReplaceAllString(text, "$1+00:00"); zoneOffsetPattern.MatchString(zoned) {
		assigned = zoned
	} else if err != nil || assigned == nil || isText && strings.Trim(text, "0123456789/") != "" {
		return assigned, err
	}
	date, err := convertValue(ctx, assigned, a.Expression.Type(ctx), a.Target)
	return cmp.Or(date, assigned), err
}

// assignedInteger makes a DECIMAL of a DOUBLE or text with more digits than a DOUBLE has. go-mysql-server rounds such text
// to a DOUBLE, and leaves the conversion of 2^63 to the processor.
type assignedInteger struct{ sql.Expression }

func (a *assignedInteger) Children() []sql.Expression { return []sql.Expression{a.Expression} }

func (a *assignedInteger) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedInteger{children[0]}, nil
}

func (a *assignedInteger) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	const minInexact, maxLength = 1e15, 100
	assigned, err := a.Expression.Eval(ctx, row)
	if assigned == nil {
		return nil, err
	}
	var text string
	scalar := assigned
	if document, isDocument := assigned.(types.JSONDocument); isDocument {
		scalar = document.Val
	}
	switch number := scalar.(type) {
	case string:
		text = strings.TrimSpace(number)
	case float32:
		text = strconv.FormatFloat(float64(number), 'f', 1, 64)
	case float64:
		text = strconv.FormatFloat(min(max(number, -2*math.MaxUint64), 2*math.MaxUint64), 'f', 1, 64)
	}
	if number, parseErr := strconv.ParseFloat(text, 64); parseErr == nil && math.Abs(number) >= minInexact && len(text) < maxLength {
		if exact, _, parseErr := apd.NewFromString(text); parseErr == nil && exact.Form == apd.Finite {
			return RoundDecimal(exact, 0, apd.RoundHalfUp), err
		}
	}
	return assigned, err
}

// exposeDigits returns a quotient with all its digits, and any other operand unchanged. A column, BETWEEN, IN and CASE
// see those; in MariaDB, a comparison operator does not.
func exposeDigits(operand sql.Expression) sql.Expression {
	if operation, ok := operand.(*arithmetic); ok && types.IsDecimal(operation.resultType) {
		return &unroundedValue{Conversion{KeepDigits(operand), types.InternalDecimalType}}
	}
	return operand
}

type unroundedValue struct{ Conversion }

func (u *unroundedValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &unroundedValue{Conversion{KeepDigits(children[0]), u.Target}}, nil
}

// alignDefault returns nil if the expression of a default or generated column needs no conversion to the column's type.
func alignDefault(ctx *sql.Context, declared *sql.ColumnDefaultValue) sql.Expression {
	if declared.IsLiteral() || declared.OutType == nil {
		return nil
	}
	aligned := *declared
	if aligned.Expr = ConvertStoredResult(ctx, declared.Expr, declared.OutType); aligned.Expr == nil {
		return nil
	}
	return &aligned
}

// ConvertForUserVariable returns the text of an ENUM, SET, date or time, which is what a user variable holds, and nil for
// any other operand.
func ConvertForUserVariable(ctx *sql.Context, assigned sql.Expression) sql.Expression {
	if source := assigned.Type(ctx); hasLabels(source) || getClass(source).isTemporal() {
		return CoerceToText(ctx, assigned)
	}
	return nil
}

// variableValue is a value of SELECT ... INTO, until Align converts it.
type variableValue struct{ sql.Expression }

func (v *variableValue) Children() []sql.Expression { return []sql.Expression{v.Expression} }

func (v *variableValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &variableValue{children[0]}, nil
}

// alignAssignment returns nil if assignment needs no change.
func alignAssignment(ctx *sql.Context, assignment *expression.SetField) sql.Expression {
	if _, isVariable := assignment.LeftChild.(*expression.UserVar); isVariable {
		if converted := ConvertForUserVariable(ctx, assignment.RightChild); converted != nil {
			return expression.NewSetField(assignment.LeftChild, converted)
		}
	}
	column, isColumn := assignment.LeftChild.(*expression.GetField)
	if !isColumn {
		return nil
	}
	if converted := ConvertAssigned(ctx, assignment.RightChild, column.Type(ctx)); converted != nil {
		return expression.NewSetField(column, converted)
	}
	// UPDATE counts a row as changed before the column's type removes the spaces.
	if _, isTrimmed := assignment.RightChild.(*function.RightTrim); !isTrimmed &&
		column.Type(ctx).Type() == sqltypes.Char && types.IsTextOnly(assignment.RightChild.Type(ctx)) {
		return expression.NewSetField(column, function.NewRightTrim(ctx, assignment.RightChild))
	}
	return nil
}
