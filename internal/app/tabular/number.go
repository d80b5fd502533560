package tabular

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/value"
)

var (
	// Each pattern captures the sign, the whole part with its digit grouping, the fraction and the exponent.
	pointNumberPattern = regexp.MustCompile(`^([+-]?)(\d*|[1-9]\d{0,2}(?:[, '’\x{a0}\x{202f}]\d{3})+)(?:\.(\d+))?([eE][+-]?\d+)?$`)
	commaNumberPattern = regexp.MustCompile(`^([+-]?)(\d*|[1-9]\d{0,2}(?:[. '’\x{a0}\x{202f}]\d{3})+)(?:,(\d+))?([eE][+-]?\d+)?$`)
	nonDigitPattern    = regexp.MustCompile(`\D`)
)

// numberFormat is what the number columns of one file share.
type numberFormat struct {
	delimiter byte
	// examples holds, by decimal separator, a value that has a reading only with that separator. inferred holds
	// one that has two readings and was read with it. An example of one separator contradicts an inference of the other.
	examples, inferred map[string]string
}

func newNumberFormat(delimiter byte) numberFormat {
	return numberFormat{delimiter, map[string]string{}, map[string]string{}}
}

func (f numberFormat) checkInferences() error {
	for _, separators := range [][2]string{{".", ","}, {",", "."}} {
		if inferred, example := f.inferred[separators[0]], f.examples[separators[1]]; inferred != "" && example != "" {
			return fmt.Errorf(`%q is ambiguous in a file that also has %.80q; give --decimal-separator "." or ","`, inferred, example)
		}
	}
	return nil
}

type numberParser struct {
	columnType       *value.Type
	format           numberFormat
	decimalSeparator string // empty if unknown
	// fractionMark is "." or "," once it is known to precede the column's fractions.
	fractionMark string
}

func newNumberParser(columnType *value.Type, options ReadOptions, format numberFormat) *numberParser {
	parser := &numberParser{columnType: columnType, format: format, decimalSeparator: options.DecimalSeparator}
	// A locale with decimal commas does not separate fields by commas.
	if format.delimiter == ',' {
		parser.fractionMark = "."
	}
	return parser
}

// parseNumber returns MySQL's text of a number that has one reading.
func (p *numberParser) parseNumber(text string) (string, error) {
	baseType := p.columnType.GetSQLType().Type()
	if baseType == sqltypes.Year && strings.Trim(text, "0") == "" {
		return "0000", nil // MySQL reads the text "0" as the year 2000
	}
	if baseType != sqltypes.Year && strings.Trim(text, "0123456789") == "" {
		return text, cmp.Or(p.checkFloat(text), p.checkWholeDouble(text))
	}
	isInteger := sqltypes.IsIntegral(baseType) || baseType == sqltypes.Bit
	switch {
	case isInteger && strings.EqualFold(text, "true"):
		return "1", nil
	case isInteger && strings.EqualFold(text, "false"):
		return "0", nil
	}
	number, err := p.chooseReading(text, isInteger)
	switch {
	case err != nil:
		return "", err
	case sqltypes.IsFloat(baseType):
		return p.findFloatInput(number)
	case isInteger && strings.ContainsAny(number, "eE"), omitsWholeDigits(number):
		return "", fmt.Errorf("%.80q is in scientific notation, in which a spreadsheet drops digits; format the column as a number and save it again", text)
	}
	return coerceText(p.columnType, number)
}

// omitsWholeDigits reports whether number, a result of matchNumber, has an exponent that appends zeros to its digits.
func omitsWholeDigits(number string) bool {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(number), "e")
	_, fraction, _ := strings.Cut(mantissa, ".")
	exponent, _ := strconv.Atoi(exponentText) // none is 0, and an overflow gives the limit
	return exponent > len(fraction)
}

// findFloatInput returns a text that the column stores as number. From about 16 digits, MySQL's rounding to the scale
// of a DOUBLE is not idempotent, so a stored value can be the result only of a number a few ULPs away.
func (p *numberParser) findFloatInput(number string) (string, error) {
	fitErr := p.checkFloat(number)
	if fitErr == nil {
		return number, nil
	}
	const maxULPCount = 4
	expected, _ := strconv.ParseFloat(number, 64) // Encode refuses an overflow
	for _, direction := range []float64{math.Inf(1), math.Inf(-1)} {
		candidate := expected
		for range maxULPCount {
			candidate = math.Nextafter(candidate, direction)
			if stored, err := p.columnType.Encode(candidate); err != nil {
				break
			} else if actual, _ := strconv.ParseFloat(stored.String(), 64); actual == expected {
				return strconv.FormatFloat(candidate, 'g', -1, 64), nil
			}
		}
	}
	return "", fitErr
}

// checkFloat refuses a number that a FLOAT, or a DOUBLE with a scale, would round further than to the nearest DOUBLE.
func (p *numberParser) checkFloat(number string) error {
	if !sqltypes.IsFloat(p.columnType.GetSQLType().Type()) || p.columnType.String() == "double" {
		return nil
	}
	nearest, _ := strconv.ParseFloat(number, 64) // the text of the result then fits no type
	bitCount := 64
	if scale := p.columnType.GetFloatScale(); scale != value.UnfixedScale && p.columnType.GetSQLType().Type() == sqltypes.Float32 {
		// An export writes scale fractional digits, which can be more than identify the FLOAT.
		if exported, _ := strconv.ParseFloat(strconv.FormatFloat(nearest, 'f', scale, 32), 64); exported == nearest {
			bitCount = 32
		}
	}
	_, err := coerceText(p.columnType, strconv.FormatFloat(nearest, 'g', -1, bitCount))
	return err
}

// checkWholeDouble refuses an integer, such as an identifier, that is neither a DOUBLE nor the shortest text of one.
func (p *numberParser) checkWholeDouble(digits string) error {
	const maxExactDigitCount = 15
	if digits = strings.TrimLeft(digits, "0"); len(digits) <= maxExactDigitCount || p.columnType.String() != "double" {
		return nil
	}
	nearest, _ := strconv.ParseFloat(digits, 64) // an overflow gives an infinity, which has other digits
	if digits != strconv.FormatFloat(nearest, 'f', -1, 64) && digits != strconv.FormatFloat(nearest, 'f', 0, 64) {
		return fmt.Errorf("%.80q does not fit type double exactly", digits)
	}
	return nil
}

// parseBits returns a number as big-endian bytes, which is how MySQL reads text for a BIT column.
func (p *numberParser) parseBits(text string) (string, error) {
	number, err := p.parseNumber(text)
	if err != nil {
		return "", err
	}
	bits, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return "", fmt.Errorf("%.80q does not fit type %s", text, p.columnType)
	}
	return string(binary.BigEndian.AppendUint64(nil, bits)), nil
}

func (p *numberParser) chooseReading(text string, isInteger bool) (string, error) {
	var withPoint, withComma string
	if p.decimalSeparator != "," {
		withPoint = matchNumber(pointNumberPattern, text)
	}
	if p.decimalSeparator != "." {
		withComma = matchNumber(commaNumberPattern, text)
	}
	switch {
	case withPoint == "" && withComma == "":
		return "", fmt.Errorf("%.80q is not a number", text)
	case withPoint == withComma:
		return withPoint, nil
	case withPoint == "":
		return withComma, p.recordExample(text, ",")
	case withComma == "":
		return withPoint, p.recordExample(text, ".")
	case !isInteger && p.fractionMark != "" && strings.Contains(text, p.fractionMark):
		p.format.inferred[p.fractionMark] = text
		return map[string]string{".": withPoint, ",": withComma}[p.fractionMark], p.format.checkInferences()
	}
	return "", fmt.Errorf(`%q is ambiguous: it can mean %s or %s; give --decimal-separator "." or ","`, text, withPoint, withComma)
}

// recordExample records that text has a reading only with decimalSeparator.
func (p *numberParser) recordExample(text, decimalSeparator string) error {
	if strings.Contains(text, decimalSeparator) {
		p.fractionMark = decimalSeparator
	}
	p.format.examples[decimalSeparator] = text
	return p.format.checkInferences()
}

// matchNumber returns text without grouping and with a decimal point, or "" if it does not match.
func matchNumber(pattern *regexp.Regexp, text string) string {
	parts := pattern.FindStringSubmatch(strings.Replace(text, "\u2212", "-", 1))
	if parts == nil || parts[2]+parts[3] == "" {
		return ""
	}
	number := parts[1] + nonDigitPattern.ReplaceAllString(parts[2], "")
	if parts[3] != "" {
		number += "." + parts[3]
	}
	return number + parts[4]
}
