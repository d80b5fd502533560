package planner

import (
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
)

const warningOutOfRange, warningTruncated, warningNoDefault = 1264, 1265, 1364

// nearestValue gives an IGNORE statement the value of columnType that is nearest to one that does not fit. go-mysql-server
// would wrap a negative integer around, store the zero of a DECIMAL, date, TIME or SET, cut inside a character, and panic for a number as text.
type nearestValue struct {
	sql.Expression
	columnType sql.Type
}

// useNearestValue returns nil if assigned needs no change.
func useNearestValue(assigned sql.Expression, columnType sql.Type) sql.Expression {
	if _, isWrapped := assigned.(*nearestValue); isWrapped ||
		!typing.IsNumeric(columnType) && !types.IsText(columnType) && !types.IsSet(columnType) && !types.IsBit(columnType) &&
			!types.IsTime(columnType) && !types.IsYear(columnType) && columnType.Type() != sqltypes.Time {
		return nil
	}
	return &nearestValue{assigned, columnType}
}

func (n *nearestValue) Children() []sql.Expression { return []sql.Expression{n.Expression} }

func (n *nearestValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &nearestValue{children[0], n.columnType}, nil
}

func (n *nearestValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := n.Expression.Eval(ctx, row)
	if err != nil || assigned == nil {
		return nil, err
	}
	if text, isText := assigned.(string); isText && strings.TrimSpace(text) == "" && typing.IsNumeric(n.columnType) {
		addNote(ctx, sql.ErrInvalidValue.New(text, n.columnType))
		return n.columnType.Zero(), nil
	}
	converted, inRange, err := n.columnType.Convert(ctx, assigned)
	if err != nil && inRange == sql.InRange || sql.ErrTruncatedIncorrect.Is(err) {
		if leading, readErr := typing.ReadLeadingValue(ctx, assigned, n.columnType); readErr != nil {
			return nil, readErr
		} else if leading != nil {
			assigned = leading
			converted, inRange, err = n.columnType.Convert(ctx, assigned)
		}
	}
	if (err != nil || inRange != sql.InRange) && !types.IsTime(n.columnType) && !types.IsYear(n.columnType) {
		if err := refuseGeneratedKey(ctx, assigned, n.columnType); err != nil {
			return nil, err
		}
	}
	switch {
	case types.ErrLengthBeyondLimit.Is(err):
		if err := checkSingleByteLength(assigned, n.columnType); err != nil {
			return nil, err
		}
		ctx.Warn(warningTruncated, "a value was truncated to fit the type %s", n.columnType)
		return truncateText(ctx, assigned, n.columnType.(sql.StringType))
	case types.ErrConvertToDecimalLimit.Is(err):
		converted, err = getDecimalLimit(ctx, assigned, n.columnType.(sql.DecimalType))
	case err != nil && types.IsSet(n.columnType):
		ctx.Warn(warningTruncated, "unknown members were omitted from a value of the type %s", n.columnType)
		return keepKnownMembers(ctx, assigned, n.columnType.(sql.SetType)), nil
	case inRange == sql.Overflow && types.IsBit(n.columnType):
		converted, err = uint64(math.MaxUint64)>>(types.BitTypeMaxBits-n.columnType.(types.BitType).NumberOfBits()), nil
	case inRange == sql.Overflow && n.columnType.Type() == sqltypes.Time:
		err = nil
	case err == nil && inRange != sql.InRange:
		if inRange == sql.Underflow && types.IsUnsigned(n.columnType) {
			converted = n.columnType.Zero()
		}
	default:
		return assigned, nil // go-mysql-server converts it, and warns of any other error
	}
	ctx.Warn(warningOutOfRange, "a value is out of range for the type %s", n.columnType)
	return converted, err
}

// refuseGeneratedKey fails if assigned, which does not fit columnType, may be a generated key. IGNORE does not apply to that error.
func refuseGeneratedKey(ctx *sql.Context, assigned any, columnType sql.Type) error {
	converted, _, _ := types.Float64.Convert(ctx, assigned) // exact for every key
	number, _ := converted.(float64)
	if number < 1 || number >= math.MaxInt64 || number != math.Trunc(number) {
		return nil
	}
	if mayBeKey, err := backend.MayBeGeneratedKey(ctx, uint64(number)); !mayBeKey || err != nil {
		return err
	}
	return mysql.NewSQLError(warningOutOfRange, mysql.SSDataOutOfRange,
		"a value that can be an AUTO_INCREMENT key is out of range for the type %s, and IGNORE would change the reference; widen the column", columnType)
}

// keepKnownMembers returns the bit field of the members of columnType that assigned lists, or has as the bits of an integer.
func keepKnownMembers(ctx *sql.Context, assigned any, columnType sql.SetType) (bitField uint64) {
	if bits, isInteger := typing.GetInteger(assigned); isInteger {
		return uint64(bits) & (uint64(1)<<columnType.NumberOfElements() - 1)
	}
	text, _ := value.GetStringBytes(assigned)
	for member := range strings.SplitSeq(string(text), ",") {
		if bit, _, err := columnType.Convert(ctx, member); err == nil {
			bitField |= bit.(uint64)
		}
	}
	return bitField
}

func truncateText(ctx *sql.Context, assigned any, columnType sql.StringType) (string, error) {
	text, _, err := types.ConvertToCollatedString(ctx, assigned, types.LongBlob)
	// go-mysql-server measures the text of a single-byte character set in UTF-8 bytes.
	if (columnType.Type() == sqltypes.Char || columnType.Type() == sqltypes.VarChar) && columnType.CharacterSet().MaxLength() > 1 {
		characters := []rune(text)
		return string(characters[:min(int64(len(characters)), columnType.MaxCharacterLength())]), err
	}
	if text = text[:min(int64(len(text)), columnType.MaxByteLength())]; types.IsTextOnly(columnType) {
		text = strings.ToValidUTF8(text, "")
	}
	return text, err
}

// getDecimalLimit returns the largest or smallest value of columnType, whichever has the sign of assigned.
func getDecimalLimit(ctx *sql.Context, assigned any, columnType sql.DecimalType) (*apd.Decimal, error) {
	limit, _, err := apd.NewFromString(strings.Repeat("9", int(columnType.Precision())))
	if err != nil {
		return nil, err
	}
	order, err := types.Float64.Compare(ctx, assigned, 0)
	limit.Exponent, limit.Negative = -int32(columnType.Scale()), order < 0
	return limit, err
}
