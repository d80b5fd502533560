package plancache

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// scannedText is a statement with the unsigned numbers and the strings without escapes that it seems to contain.
// The scan need not understand syntax, because a parse confirms each literal that is replaced.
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
	// A run of words, "." and "@" is one number or one name.
	runStart := 0
	finishRun := func(end int) {
		if kind, isNumber := classifyNumber(text[runStart:end]); isNumber {
			scanned.literals = append(scanned.literals, literalSpan{runStart, end, kind})
		}
	}
	for current := range lexer.ScanTokens(text, sqlparser.ParserOptions{}) {
		if current.Kind == lexer.Word || current.Text == "." || current.Text == "@" {
			continue
		} else if current.Text == "?" || current.Text == ":" || current.IsUnclosed {
			return scanned, false
		}
		finishRun(current.Offset)
		if runStart = current.GetEnd(); current.Text[0] == '\'' && !strings.ContainsAny(current.Text[1:len(current.Text)-1], `'\`) {
			scanned.literals = append(scanned.literals, literalSpan{current.Offset, current.GetEnd(), sqlparser.StrVal})
		}
	}
	finishRun(len(text))
	return scanned, true
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func classifyNumber(word string) (kind sqlparser.ValType, isNumber bool) {
	if word == "" || !isDigit(word[0]) {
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
