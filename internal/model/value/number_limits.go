package value

import (
	"fmt"
	"math"
	"regexp"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// MySQL's limits on M and D in FLOAT(M,D).
const maxFloatDigitCount, maxFloatScale = 255, 30

// numberLimits holds the attributes of a DECIMAL, FLOAT or DOUBLE that go-mysql-server's types lack.
type numberLimits struct {
	isUnsigned bool
	// hasDigits is true for FLOAT(digitCount,scale) and DOUBLE(digitCount,scale).
	hasDigits         bool
	digitCount, scale int
}

var numberLimitsPattern = regexp.MustCompile(`(?i)(?:\((\d+), ?(\d+)\))?( unsigned)?$`)

// parseNumberLimits reads the limits from text, the declaration of sqlType.
func parseNumberLimits(sqlType sql.Type, text string) (limits numberLimits) {
	if !types.IsFloat(sqlType) && !types.IsDecimal(sqlType) {
		return limits
	}
	match := numberLimitsPattern.FindStringSubmatch(text)
	if limits.isUnsigned = match[3] != ""; match[1] != "" && types.IsFloat(sqlType) {
		limits.hasDigits = true
		limits.digitCount, _ = strconv.Atoi(match[1]) // areValid refuses a number that this clamps
		limits.scale, _ = strconv.Atoi(match[2])
	}
	return limits
}

func (l numberLimits) areValid() bool {
	return l.digitCount <= maxFloatDigitCount && l.scale <= min(l.digitCount, maxFloatScale)
}

func (l numberLimits) formatSuffix() (suffix string) {
	if l.hasDigits {
		suffix = fmt.Sprintf("(%d,%d)", l.digitCount, l.scale)
	}
	if l.isUnsigned {
		suffix += " unsigned"
	}
	return suffix
}

// roundFloat rounds only the fraction, as MySQL does. That can move a number that has no more digits than the scale, so those are kept.
// The conversions prevent a fused multiply-add, whose result would depend on the processor.
func (l numberLimits) roundFloat(number float64) float64 {
	if !l.hasDigits || !isFinite(number) || l.findNearestDecimal(number) == number {
		return number
	}
	whole, unit := math.Floor(number), math.Pow10(l.scale)
	rounded := whole + math.RoundToEven(float64((number-whole)*unit))/unit
	return l.findNearestDecimal(rounded) // the sum can miss it
}

// findNearestDecimal returns the float64 that is nearest to the text of number with l.scale fractional digits.
func (l numberLimits) findNearestDecimal(number float64) float64 {
	nearest, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'f', l.scale, 64), 64)
	return nearest
}

func (l numberLimits) allowsFloat(number float64) bool {
	if number < 0 && l.isUnsigned {
		return false
	} else if !l.hasDigits {
		return true
	}
	return l.findNearestDecimal(number) == number && math.Abs(number) < math.Pow10(l.digitCount-l.scale)
}

// containsLimits reports whether l allows every number that other does.
func (l numberLimits) containsLimits(other numberLimits) bool {
	return (!l.isUnsigned || other.isUnsigned) &&
		(!l.hasDigits || other.hasDigits && l.scale >= other.scale && l.digitCount-l.scale >= other.digitCount-other.scale)
}

// limitedDecimal and limitedFloat carry numberLimits through DDL and SHOW, in their text. go-mysql-server's operators
// do not recognize them as numbers, so no query may see them.
type (
	limitedDecimal struct {
		types.DecimalType_
		limits numberLimits
	}
	limitedFloat struct {
		types.NumberTypeImpl_
		limits numberLimits
	}
)

func (d limitedDecimal) String() string { return d.DecimalType_.String() + d.limits.formatSuffix() }
func (f limitedFloat) String() string   { return f.NumberTypeImpl_.String() + f.limits.formatSuffix() }

// attachTo returns sqlType with the limits in its text.
func (l numberLimits) attachTo(sqlType sql.Type) sql.Type {
	if l == (numberLimits{}) {
		return sqlType
	} else if decimal, isDecimal := sqlType.(types.DecimalType_); isDecimal {
		return limitedDecimal{decimal, l}
	}
	return limitedFloat{sqlType.(types.NumberTypeImpl_), l}
}

// ResolveNumberType makes go-mysql-server keep the UNSIGNED and the digits of declared, if it has any.
func ResolveNumberType(declared *sqlparser.ColumnType) {
	if !declared.Unsigned && declared.Scale == nil {
		return
	}
	sqlType, err := types.ColumnTypeToType(declared)
	if err != nil { // the plan builder reports it
		return
	}
	text := (&sqlparser.ColumnType{Type: declared.Type, Length: declared.Length, Scale: declared.Scale, Unsigned: declared.Unsigned}).String()
	if limits := parseNumberLimits(sqlType, text); limits != (numberLimits{}) {
		declared.ResolvedType = limits.attachTo(sqlType)
	}
}

// GetDeclaredType is GetSQLType for DDL and SHOW. Its text has every attribute of t but the version of its collation.
func (t *Type) GetDeclaredType() sql.Type {
	if legacy, isLegacy := t.sqlType.(legacyText); isLegacy {
		return legacy.StringType
	}
	return t.limits.attachTo(t.sqlType)
}

// UnfixedScale is MySQL's scale of a FLOAT or DOUBLE without one. It is above every other.
const UnfixedScale = maxFloatScale + 1

// GetFloatScale returns D for FLOAT(M,D) or DOUBLE(M,D), and otherwise UnfixedScale.
func (t *Type) GetFloatScale() int {
	if !t.limits.hasDigits {
		return UnfixedScale
	}
	return t.limits.scale
}
