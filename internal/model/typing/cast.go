package typing

import (
	"cmp"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const defaultDecimalPrecision = 10

// injectCharacterSetCast is injectCast, followed by the conversion to the character set that syntax names.
func injectCharacterSetCast(syntax *sqlparser.ConvertExpr) sqlparser.Expr {
	switch name := strings.ToLower(syntax.Type.Charset); {
	case name == "" || strings.HasPrefix(name, "utf8"):
		return injectCast(syntax)
	case name == "binary":
		return injectCast(&sqlparser.ConvertExpr{Expr: syntax.Expr, Type: &sqlparser.ConvertType{Type: name, Length: syntax.Type.Length}})
	default: // the length counts the characters of the decoded operand
		decoded := injectCharacterSetConversion(syntax.Expr, name)
		return injectCharacterSetConversion(injectCast(&sqlparser.ConvertExpr{Expr: decoded, Type: syntax.Type}), name)
	}
}

// convertArgumentToDatetime converts an argument of UNIX_TIMESTAMP that is not a literal. To find its precision, the
// library would evaluate any other type before analysis, and without a context.
func convertArgumentToDatetime(listed sqlparser.SelectExpr) {
	argument, isExpression := listed.(*sqlparser.AliasedExpr)
	if !isExpression {
		return
	} else if _, isLiteral := argument.Expr.(*sqlparser.SQLVal); isLiteral {
		return
	}
	argument.Expr = InjectCall("datetime value", func(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
		return Coerce(ctx, operands[0], newDatetimeType(getTimePrecision(ctx, evaluateConstantText(ctx, operands[0])))), nil
	}, argument.Expr)
}

// evaluateConstantText returns the value of operand as a literal if it is text that reads no row, and otherwise operand.
func evaluateConstantText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if getClass(operand.Type(ctx)) != classText || transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		switch part.(type) {
		case *expression.GetField, *expression.ProcedureParam, *plan.Subquery:
			return true
		}
		return false
	}) {
		return operand
	}
	evaluated, err := operand.Eval(ctx, nil)
	if err != nil { // the execution reports it
		return operand
	}
	return expression.NewLiteral(evaluated, types.LongText)
}

// injectCast replaces the syntax of a CAST. The plan builder would drop one whose operand seems to have the type already.
func injectCast(syntax *sqlparser.ConvertExpr) sqlparser.Expr {
	name, length, scale := strings.ToLower(syntax.Type.Type), -1, 0
	if syntax.Type.Length != nil {
		length = parseField(string(syntax.Type.Length.Val))
	}
	if syntax.Type.Scale != nil {
		scale = parseField(string(syntax.Type.Scale.Val))
	}
	return InjectCall("cast as "+sqlparser.String(syntax.Type), func(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
		original := expression.NewConvertWithLengthAndScale(operands[0], name, max(length, 0), scale)
		var target sql.Type
		var err error
		switch name {
		case expression.ConvertToJSON, expression.ConvertToYear:
			if getClass(operands[0].Type(ctx)) == classTime {
				return original.WithChildren(ctx, CoerceToText(ctx, operands[0]))
			} else if name == expression.ConvertToYear {
				number, err := original.WithChildren(ctx, &assignedInteger{operands[0]})
				return &yearCast{number}, err
			}
			return original, nil
		case expression.ConvertToDecimal:
			target, err = types.CreateColumnDecimalType(uint8(min(cmp.Or(max(length, 0), defaultDecimalPrecision), math.MaxUint8)), uint8(min(scale, math.MaxUint8)))
		case expression.ConvertToTime:
			target = newTimeType(max(length, 0))
		case expression.ConvertToDatetime:
			target, err = types.CreateDatetimeType(sqltypes.Datetime, max(length, 0))
		default:
			if target = original.Type(ctx); length > maxBuiltValueLength {
				err = ErrValueTooLong
			}
		}
		return &cast{original, target, length}, err
	}, syntax.Expr)
}

// cast replaces the evaluation of CAST and CONVERT.
type cast struct {
	*expression.Convert
	target sql.Type
	length int // -1 if there is none
}

func (c *cast) Type(*sql.Context) sql.Type { return c.target }

func (c *cast) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, c.Convert, children, func(_ *sql.Context, original sql.Expression) sql.Expression {
		return &cast{original.(*expression.Convert), c.target, c.length}
	})
}

func (c *cast) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, target, source := c.Child, c.target, c.Child.Type(ctx)
	switch sourceClass := getClass(source); {
	case c.length > maxBuiltValueLength && getClass(target) == classBinary: // it is padded to that length
		return nil, ErrValueTooLong
	case sourceClass == classOther:
		return c.Convert.Eval(ctx, row)
	case sourceClass == classText && getClass(target) == classBinary:
		operand = encodeText(ctx, operand)
	case target == types.Int64 && (hasUnsignedRange(source) || sourceClass.isString()): // the bits are kept
		target = types.Uint64
	case target == types.Uint64 && (isFractional(source) || sourceClass == classTime): // a negative one is 0
		operand, target = definitions["round"].newCall(ctx, &namedCall{arguments: []sql.Expression{operand}}), newDecimalType(0)
	case getClass(target).isNumber():
		operand = KeepDigits(operand)
	}
	if getClass(target).isNumber() {
		operand = readHexadecimal(operand)
	}
	if session, isStatement := ctx.Session.(StatementSession); isStatement && !session.IsInStoredExpression() && getClass(target).isTemporal() && !types.IsDateType(target) {
		return castToRoundedTime(ctx, row, operand, target)
	}
	converted, err := requireWholeDate(&Conversion{operand, target}).Eval(ctx, row)
	switch converted := converted.(type) {
	case uint64:
		if c.target == types.Int64 {
			return int64(converted), err
		}
	case float64:
		if c.target == types.Float32 {
			return float32(converted), err
		}
	case string:
		if !utf8.ValidString(converted) {
			ctx.Warn(mysql.ERInvalidCharacterString, "Invalid utf8mb4 character string")
			return nil, err
		} else if c.length >= 0 && c.length < utf8.RuneCountInString(converted) {
			return string([]rune(converted)[:c.length]), err
		}
	case []byte:
		if c.length >= 0 {
			return append(converted, make([]byte, max(c.length-len(converted), 0))...)[:c.length], err
		}
	case *apd.Decimal:
		if c.target == types.Uint64 && converted.Negative {
			return uint64(0), err
		} else if c.target == types.Uint64 {
			return clampInteger(converted, true), err
		}
		converted = RoundDecimal(converted, getScale(c.target), apd.RoundHalfUp)
		if precision := int(c.target.(sql.DecimalType).Precision()); converted.NumDigits() > int64(precision) {
			ctx.Warn(mysql.ERWarnDataOutOfRange, "Out of range value for %s", c.target)
			limit := &apd.Decimal{Negative: converted.Negative, Exponent: converted.Exponent}
			limit.Coeff.Sub(getPowerOfTen(precision), apd.NewBigInt(1))
			return limit, err
		}
		return converted, err
	}
	return converted, err
}

// castToRoundedTime rounds the fraction of a second. A CHECK or generated column truncates it, because its results are replicated and must not change.
func castToRoundedTime(ctx *sql.Context, row sql.Row, operand sql.Expression, target sql.Type) (any, error) {
	exactType := newDatetimeType(maxTimePrecision)
	if getClass(target) == classTime {
		exactType = newTimeType(maxTimePrecision)
	}
	converted, err := requireWholeDate(&Conversion{operand, exactType}).Eval(ctx, row)
	switch exact := converted.(type) {
	case types.Timespan:
		return fitDuration(ctx, exact.AsTimeDuration().Round(getResolution(target)), target), err
	case time.Time:
		if rounded := exact.Round(getResolution(target)); rounded.Year() <= maxYear {
			return rounded, err
		}
		return nil, err
	}
	return converted, err
}

// yearCast adds the century to the library's CAST to YEAR, which keeps the numbers 1 to 99.
type yearCast struct{ sql.Expression }

func (c *yearCast) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *yearCast) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &yearCast{children[0]}, nil
}

func (c *yearCast) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := c.Expression.Eval(ctx, row)
	if year, _ := evaluated.(uint64); year > 0 && year < 100 && ctx.Value(legacyYearsKey{}) == nil {
		return uint64(expandYear(int(year))), err
	}
	return evaluated, err
}
