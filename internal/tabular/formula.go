package tabular

import "strings"

// A spreadsheet evaluates a cell that starts with one of formulaStarts, even in quotes. An export puts an
// apostrophe before such text, and before text that already looks escaped, so an import can remove exactly one.
const formulaStarts = "=+-@\t\r\n"

func isFormula(text string) bool {
	text = strings.TrimLeft(text, "' ")
	return text != "" && strings.IndexByte(formulaStarts, text[0]) >= 0
}

func escapeFormula(text string) string {
	if isFormula(text) {
		return "'" + text
	}
	return text
}

func unescapeFormula(text string) string {
	if escaped, hasApostrophe := strings.CutPrefix(text, "'"); hasApostrophe && isFormula(escaped) {
		return escaped
	}
	return text
}
