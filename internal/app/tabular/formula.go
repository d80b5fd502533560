package tabular

import (
	"regexp"
	"strings"
)

// A spreadsheet evaluates a cell that starts with one of formulaStarts, even in quotes. An export puts an
// apostrophe before such text, and before text that already looks escaped, so an import can remove exactly one.
const formulaStarts = "=+-@\t\r\n"

func isFormula(text string) bool {
	text = strings.TrimLeft(text, "' ")
	return text != "" && strings.IndexByte(formulaStarts, text[0]) >= 0
}

// spreadsheetDigitCount is the precision of a spreadsheet's numbers. A generated key has up to 16 digits.
const spreadsheetDigitCount = 15

// numeralPattern captures the integer part, and the fraction without its trailing zeros.
var numeralPattern = regexp.MustCompile(`^'*-?(\d+)(?:\.(\d*?)0*)?$`)

// losesDigits reports whether text, after any apostrophes, is a numeral that a spreadsheet would round or strip
// of leading zeros.
func losesDigits(text string) bool {
	parts := numeralPattern.FindStringSubmatch(text)
	return parts != nil && (len(strings.TrimLeft(parts[1]+parts[2], "0")) > spreadsheetDigitCount || len(parts[1]) > 1 && parts[1][0] == '0')
}

func escapeFormula(text string) string {
	if isFormula(text) || unescapeFormula(text) != text {
		return "'" + text
	}
	return text
}

func unescapeFormula(text string) string {
	if escaped, hasApostrophe := strings.CutPrefix(text, "'"); hasApostrophe && (isFormula(escaped) || losesDigits(escaped)) {
		return escaped
	}
	return text
}
