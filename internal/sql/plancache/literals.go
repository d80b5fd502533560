package plancache

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// scannedText is a statement with the unsigned numbers and the strings without escapes that it seems to contain.
// The scan need not understand comments or syntax, because a parse confirms each literal that is replaced.
type scannedText struct {
	text     string
	literals []literalSpan
}

type literalSpan struct {
	start, end int // of the text, with the quotes
	kind       sqlparser.ValType
}

var cacheableVerbs = []string{"SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE"}

func hasCacheableVerb(text string) bool {
	text = strings.TrimSpace(text)
	return slices.ContainsFunc(cacheableVerbs, func(verb string) bool { return strings.EqualFold(text[:min(len(text), len(verb))], verb) })
}

// scanLiterals returns false for a text that is not to be cached, such as one with placeholders of its own.
func scanLiterals(text string) (scanned scannedText, ok bool) {
	if len(text) > maxStatementBytes || !hasCacheableVerb(text) {
		return scanned, false
	}
	scanned.text = text
	for start, end := 0, 0; start < len(text); start = end {
		switch first := text[start]; {
		case first == '?', first == ':':
			return scanned, false
		case first == '\'', first == '"', first == '`':
			var hasEscape bool
			if end, hasEscape = skipQuoted(text, start); end < 0 {
				return scanned, false
			} else if first == '\'' && !hasEscape {
				scanned.literals = append(scanned.literals, literalSpan{start, end, sqlparser.StrVal})
			}
		case isWordByte(first):
			for end < len(text) && isWordByte(text[end]) {
				end++
			}
			if kind, isNumber := classifyNumber(text[start:end]); isNumber {
				scanned.literals = append(scanned.literals, literalSpan{start, end, kind})
			}
		default:
			end++
		}
	}
	return scanned, true
}

// skipQuoted returns the end of the string or identifier at start, or -1 if it is not closed.
func skipQuoted(text string, start int) (end int, hasEscape bool) {
	quote := text[start]
	for end = start + 1; end < len(text); end++ {
		if text[end] == '\\' && quote != '`' || text[end] == quote && end+1 < len(text) && text[end+1] == quote {
			end, hasEscape = end+1, true
		} else if text[end] == quote {
			return end + 1, hasEscape
		}
	}
	return -1, false
}

func isWordByte(character byte) bool {
	return isDigit(character) || 'a' <= character|0x20 && character|0x20 <= 'z' || character >= 0x80 || strings.IndexByte("_$@.", character) >= 0
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func classifyNumber(word string) (kind sqlparser.ValType, isNumber bool) {
	if !isDigit(word[0]) {
		return 0, false
	}
	areDigits := func(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
	if whole, fraction, hasPoint := strings.Cut(word, "."); hasPoint {
		return sqlparser.FloatVal, areDigits(whole) && areDigits(fraction)
	}
	return sqlparser.IntVal, areDigits(word)
}

// formatShape returns the text with ? for each literal.
func (s scannedText) formatShape() string {
	return s.replaceSpans(func(int) string { return "?" })
}

// replaceLiterals returns the text with numbered placeholders for the literals that roles does not fix, or for all
// if roles is nil.
func (s scannedText) replaceLiterals(roles []role) string {
	placeholderCount := 0
	return s.replaceSpans(func(index int) string {
		if roles != nil && roles[index] == roleFixed {
			return s.text[s.literals[index].start:s.literals[index].end]
		}
		placeholderCount++
		return ":" + GetArgumentName(placeholderCount-1) + " "
	})
}

func (s scannedText) replaceSpans(getReplacement func(index int) string) string {
	var replaced strings.Builder
	replaced.Grow(len(s.text) + 4*len(s.literals))
	copiedEnd := 0
	for index, literal := range s.literals {
		replaced.WriteString(s.text[copiedEnd:literal.start])
		replaced.WriteString(getReplacement(index))
		copiedEnd = literal.end
	}
	replaced.WriteString(s.text[copiedEnd:])
	return replaced.String()
}

// listArguments returns the literals that roles does not fix.
func (s scannedText) listArguments(roles []role) []argument {
	arguments := make([]argument, 0, len(s.literals))
	for index, literal := range s.literals {
		if literal.kind == sqlparser.StrVal {
			literal.start, literal.end = literal.start+1, literal.end-1
		}
		if roles[index] != roleFixed {
			arguments = append(arguments, argument{literal.kind, s.text[literal.start:literal.end]})
		}
	}
	return arguments
}
