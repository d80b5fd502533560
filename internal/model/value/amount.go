package value

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"meshdb/internal/base/wire"
)

// Amount is an exact integer or decimal number of any size. The zero Amount is 0.
type Amount struct {
	integer int64
	decimal *apd.Decimal // immutable; unless it is nil, it replaces integer
}

// ToAmount returns false unless v is an integer or a DECIMAL.
func (v Value) ToAmount() (Amount, bool) {
	if v[0] == TagInteger {
		return Amount{integer: v.GetInteger()}, true
	} else if v[0] != TagUnsigned && v[0] != TagDecimal || len(v) > maxNumberLength {
		return Amount{}, false
	}
	text := v.String()
	if _, _, _, isValid := splitDecimal([]byte(text)); !isValid {
		return Amount{}, false
	}
	decimal, _, err := apd.NewFromString(text)
	return Amount{decimal: decimal}, err == nil
}

func (a Amount) getDecimal() *apd.Decimal {
	if a.decimal == nil {
		return apd.New(a.integer, 0)
	}
	return a.decimal
}

// Add returns a + b, with the fractional digits of the operand that has more.
func (a Amount) Add(b Amount) Amount {
	if sum := a.integer + b.integer; a.decimal == nil && b.decimal == nil && sum > a.integer == (b.integer > 0) {
		return Amount{integer: sum}
	} else if a == (Amount{}) || b == (Amount{}) {
		return cmp.Or(a, b)
	}
	sum := new(apd.Decimal)
	_, _ = apd.BaseContext.Add(sum, a.getDecimal(), b.getDecimal()) // it does not round, and ToAmount bounds the exponents
	return Amount{decimal: sum}
}

// Subtract returns a - b.
func (a Amount) Subtract(b Amount) Amount { return a.Add(b.Negate()) }

// Negate returns -a.
func (a Amount) Negate() Amount {
	if a.decimal == nil && (a.integer == 0 || -a.integer != a.integer) {
		return Amount{integer: -a.integer}
	}
	return Amount{decimal: new(apd.Decimal).Neg(a.getDecimal())}
}

// GetSign returns -1, 0 or 1.
func (a Amount) GetSign() int {
	if a.decimal == nil {
		return cmp.Compare(a.integer, 0)
	}
	return a.decimal.Sign()
}

// Encode returns a as a value of no particular type; see Type.Coerce.
func (a Amount) Encode() Value {
	if a.decimal == nil {
		return FromInteger(a.integer)
	}
	text := a.decimal.Text('f')
	if a.GetSign() == 0 {
		text = strings.TrimPrefix(text, "-")
	}
	return wire.AppendBytes([]byte{TagDecimal}, text)
}

// FindExceededBound returns the bound of t, an integer or DECIMAL type, beyond which the number v lies. Otherwise it returns nil.
func (t *Type) FindExceededBound(v Value) Value {
	if t.class != classInteger && t.class != classDecimal || t.fits(v) {
		return nil
	}
	lowest, highest := strconv.FormatInt(t.minimum, 10), strconv.FormatUint(t.maximum, 10)
	if t.class == classDecimal {
		highest = strings.TrimSuffix("0"+strings.Repeat("9", t.precision-t.scale)+"."+strings.Repeat("9", t.scale), ".")
		if lowest = "-" + highest; t.limits.isUnsigned {
			lowest = "0"
		}
	}
	amount, isNumber := v.ToAmount()
	nearest := highest
	if amount.GetSign() < 0 {
		nearest = lowest
	}
	bound, err := t.Encode(nearest)
	if err != nil || !isNumber || amount.GetSign() == 0 {
		return nil
	} else if limit, _ := bound.ToAmount(); amount.Subtract(limit).GetSign() != amount.GetSign() {
		return nil
	}
	return bound
}
