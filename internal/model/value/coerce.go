package value

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

const (
	minYear = 1901
	// maxNumberLength bounds text that is converted to a number. The longest float64 has 326 characters.
	maxNumberLength = 400
)

// fractionUnits gives, for each DATETIME or TIME precision, the microseconds in one unit of its last digit.
var fractionUnits = [maxPrecision + 1]int64{1e6, 1e5, 1e4, 1e3, 100, 10, 1}

// Coerce converts v, written under any type, to this type. It returns Null and false if that would
// lose information, which the trailing spaces of a CHAR are not. The result is equal on every node. A value that
// already fits costs no allocation, unless it is JSON or a geometry.
func (t *Type) Coerce(v Value) (Value, bool) {
	if t.fits(v) {
		return v, true
	} else if v[0] == TagReference {
		return t.coerceReference(v.GetReference())
	}
	if converted := t.convertValue(v); converted != nil {
		return converted, true
	}
	return Null, false
}

// CoerceForDisplay is Coerce for what a cell shows. It also converts a JSON document whose numbers that rounds, because
// the retypes of formats 1 and 2 accepted such documents.
func (t *Type) CoerceForDisplay(v Value) Value {
	converted, fits := t.Coerce(v)
	if !fits && t.class == classJSON {
		if rounded, err := t.Encode(getConversionText(v)); err == nil {
			return rounded
		}
	}
	return converted
}

func getConversionText(v Value) string {
	if v[0] == TagBytes || v[0] == TagGeometry {
		return string(v.GetPayload())
	}
	return v.String()
}

// fits reports whether v is NULL or a value that Encode can return.
func (t *Type) fits(v Value) bool {
	switch v[0] {
	case TagNull:
		return true
	case TagInteger:
		number := v.GetInteger()
		return t.class == classInteger && t.isInRange(number) && (t.baseType != sqltypes.Year || number == 0 || number >= minYear)
	case TagUnsigned:
		return t.class == classInteger && v.getUnsigned() <= t.maximum && v.getUnsigned() > math.MaxInt64
	case TagDate:
		return t.class == classDate && t.isInTimeRange(v.getUnixMicros())
	case TagSeconds:
		return t.class == classDatetime && t.isInTimeRange(v.getUnixMicros())
	case TagDatetime:
		return t.class == classDatetime && t.isInTimeRange(v.GetInteger()) && v.GetInteger()%fractionUnits[t.scale] == 0
	case TagDuration:
		return t.class == classDuration && t.isInRange(v.GetInteger()) && v.GetInteger()%fractionUnits[t.scale] == 0
	case TagFloat:
		number := v.getFloat()
		return t.class == classFloat && isFinite(number) && (t.baseType == sqltypes.Float64 || widenFloat(float32(number)) == number) &&
			t.limits.allowsFloat(number)
	case TagUUID, TagText:
		return t.fitsText(v)
	case TagBytes:
		length := int64(len(v.GetPayload()))
		return t.class == classBytes && (length == t.maxLength || length < t.maxLength && t.baseType != sqltypes.Binary)
	case TagDecimal:
		isNegative, whole, fraction, ok := splitDecimal(v.GetPayload())
		return t.class == classDecimal && ok && len(fraction) == t.scale && len(whole) <= t.precision-t.scale &&
			(!isNegative || !t.limits.isUnsigned)
	case TagReference:
		return t.fitsReference(v.GetReference())
	case TagJSON:
		if t.class != classJSON {
			return false
		}
		_, err := ParseJSON(v.GetPayload())
		return err == nil
	default:
		if t.class != classGeometry {
			return false
		}
		geometry, err := t.convert(v.GetPayload())
		if err == nil {
			_, err = t.convert(geometry) // only this conversion compares the SRID
		}
		return err == nil
	}
}

func (t *Type) isInRange(number int64) bool {
	return number >= t.minimum && (number < 0 || uint64(number) <= t.maximum)
}

func (t *Type) isInTimeRange(unixMicros int64) bool {
	return t.isInRange(unixMicros) || unixMicros == zeroUnixMicros
}

func (t *Type) fitsText(v Value) bool {
	if t.class == classText {
		if v[0] == TagUUID {
			return t.maxLength >= uuidTextLength
		}
		text := v.GetPayload()
		return utf8.Valid(text) && t.hasCharacters(text) && (t.baseType != sqltypes.Char || !bytes.HasSuffix(text, []byte{' '})) &&
			(int64(len(text)) <= t.maxLength || t.baseType != sqltypes.Text && int64(utf8.RuneCount(text)) <= t.maxLength)
	}
	var storage [uuidTextLength]byte
	switch text := v.getText(&storage); t.class {
	case classEnum:
		// The empty string is the error value, which INSERT IGNORE writes.
		return len(text) == 0 || t.ordinals[string(text)] > 0
	case classSet:
		_, ok := t.getSetBits(text)
		return ok
	default:
		return false
	}
}

// getSetBits returns the bit field of a SET's text. It fails unless the labels are in declared order.
func (t *Type) getSetBits(text []byte) (bits uint64, ok bool) {
	for previous, hasMore := 0, len(text) > 0; hasMore; {
		var label []byte
		label, text, hasMore = bytes.Cut(text, []byte{','})
		ordinal := t.ordinals[string(label)]
		if ordinal <= previous {
			return 0, false
		}
		bits, previous = bits|1<<(ordinal-1), ordinal
	}
	return bits, true
}

// splitDecimal parses a TagDecimal payload. whole has no leading zeros.
func splitDecimal(text []byte) (isNegative bool, whole, fraction []byte, ok bool) {
	text, isNegative = bytes.CutPrefix(text, []byte{'-'})
	whole, fraction, _ = bytes.Cut(text, []byte{'.'})
	return isNegative, bytes.TrimLeft(whole, "0"), fraction, len(whole) > 0 && isDigits(whole) && isDigits(fraction)
}

func isDigits(text []byte) bool {
	for _, character := range text {
		if character-'0' > 9 {
			return false
		}
	}
	return true
}

// convertValue converts v through its text, and returns nil unless the result means the same. It
// gives go-mysql-server only text, because some of its other conversions read the clock.
func (t *Type) convertValue(v Value) Value {
	text := getConversionText(v)
	switch t.class {
	case classInteger, classFloat, classDecimal:
		return t.convertNumber(text)
	case classDate, classDatetime:
		return t.convertInstant(text)
	}
	converted, err := t.Encode(text)
	if err != nil {
		return nil
	}
	switch t.class {
	case classDuration:
		// go-mysql-server reads almost any text as some time, and clamps those out of range.
		if trimFraction(converted.String()) != trimFraction(text) {
			return nil
		}
	case classEnum, classSet:
		if !t.hasLabels(text) {
			return nil
		}
	case classJSON:
		if !t.preservesNumbers(text) {
			return nil
		}
	}
	return converted
}

// preservesNumbers reports whether t, a JSON type, stores each number in the valid document text exactly.
func (t *Type) preservesNumbers(text string) bool {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if number, isNumber := token.(json.Number); isNumber {
			stored, err := t.Encode(number.String())
			if err != nil || !isSameNumber(number.String(), stored.String()) {
				return false
			}
		}
	}
	return true
}

func isSameNumber(left, right string) bool {
	leftNumber, _, leftErr := apd.NewFromString(left)
	rightNumber, _, rightErr := apd.NewFromString(right)
	return leftErr == nil && rightErr == nil && leftNumber.Cmp(rightNumber) == 0
}

// trimFraction removes the trailing zeros of a time's fractional seconds.
func trimFraction(text string) string {
	whole, fraction, _ := strings.Cut(text, ".")
	return whole + "." + strings.TrimRight(fraction, "0")
}

func (t *Type) convertInstant(text string) Value {
	converted, err := t.Encode(text)
	exact, exactErr := MustParseType("datetime(6)").Encode(text)
	if err != nil || exactErr != nil || converted.getUnixMicros() != exact.getUnixMicros() {
		return nil
	}
	return converted
}

func (t *Type) convertNumber(text string) Value {
	if len(text) > maxNumberLength {
		return nil
	}
	number, _, err := apd.NewFromString(strings.TrimSpace(text))
	if err != nil || number.Form != apd.Finite || number.Exponent > maxNumberLength || number.Exponent < -maxNumberLength {
		return nil
	}
	number.Reduce(number)
	var converted Value
	switch text = number.Text('f'); {
	case t.class != classInteger:
		converted, err = t.Encode(text)
	case number.Sign() < 0:
		var signed int64
		signed, err = strconv.ParseInt(text, 10, 64)
		converted = FromInteger(signed)
	default:
		var unsigned uint64
		unsigned, err = strconv.ParseUint(text, 10, 64)
		converted = appendUnsigned(nil, unsigned)
	}
	if err != nil || !t.fits(converted) {
		return nil
	}
	if result, _, err := apd.NewFromString(converted.String()); err != nil || result.Cmp(number) != 0 {
		return nil
	}
	return converted
}

// hasLabels reports whether text consists of t's labels under its collation, rather than of their
// ordinals, which go-mysql-server accepts too.
func (t *Type) hasLabels(text string) bool {
	parts := []string{text}
	if t.class == classSet {
		parts = strings.Split(text, ",")
	}
	textType := types.CreateLongText(t.sqlType.(sql.TypeWithCollation).Collation())
	for _, part := range parts {
		if !slices.ContainsFunc(t.labels, func(label string) bool {
			order, err := textType.Compare(context.Background(), label, part)
			return err == nil && order == 0
		}) {
			return false
		}
	}
	return true
}
