package typing

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// ConvertAssigned returns assigned in the form in which a column of columnType takes it, or nil if that is its own.
// go-mysql-server converts a value without its type, so that an ENUM would become its ordinal, and a date its Unix time.
func ConvertAssigned(ctx *sql.Context, assigned sql.Expression, columnType sql.Type) sql.Expression {
	source := assigned.Type(ctx)
	switch sourceClass, columnClass := getClass(source), getClass(columnType); {
	case columnClass.isString() && (sourceClass.isTemporal() || sourceClass == classLabels && !source.Equals(columnType)),
		columnClass == classText && isFractional(source) && !IsLiteral(assigned):
		return CoerceToText(ctx, assigned)
	case columnType.Type() == sqltypes.Geometry && source.Type() != sqltypes.Geometry:
		return ValidateGeometry(assigned, columnType)
	case sourceClass.isTemporal() && IsNumeric(columnType):
		return CoerceToNumber(ctx, assigned)
	case columnClass == classTime && sourceClass == classDate:
		return Coerce(ctx, assigned, newTimeType(getScale(source)))
	case columnClass == classDate && (sourceClass.isNumber() || sourceClass == classText):
		return &assignedDate{Conversion{assigned, types.DatetimeMaxPrecision}}
	case sourceClass == classDecimal && (columnClass == classDouble || columnClass == classDecimal && getScale(columnType) > getScale(source)):
		if unrounded := exposeDigits(assigned); !IsIdentical(unrounded, assigned) {
			return unrounded
		}
	}
	return nil
}

// assignedDate reads a number or text as a date. Outside strict mode, the empty string is the zero date. It leaves any
// other value to the column's type, which refuses what is no date.
type assignedDate struct{ Conversion }

func (a *assignedDate) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedDate{Conversion{children[0], a.Target}}, nil
}

func (a *assignedDate) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := a.Expression.Eval(ctx, row)
	if text, isText := assigned.(string); isText && text == "" && !sql.LoadSqlMode(ctx).Strict() {
		return types.ZeroTime, err
	} else if err != nil || assigned == nil || isText && strings.Trim(text, "0123456789/") != "" {
		return assigned, err
	}
	date, err := convertValue(ctx, assigned, a.Expression.Type(ctx), a.Target)
	return cmp.Or(date, assigned), err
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
	if aligned.Expr = ConvertAssigned(ctx, declared.Expr, declared.OutType); aligned.Expr == nil {
		return nil
	}
	return &aligned
}

// alignAssignment returns nil if assignment needs no change.
func alignAssignment(ctx *sql.Context, assignment *expression.SetField) sql.Expression {
	if _, isVariable := assignment.LeftChild.(*expression.UserVar); isVariable && hasLabels(assignment.RightChild.Type(ctx)) {
		return expression.NewSetField(assignment.LeftChild, CoerceToText(ctx, assignment.RightChild))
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
