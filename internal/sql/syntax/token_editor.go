package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// tokenEditor finds and replaces the tokens of code in a text. An edit applies when the text is formatted, so it changes no index.
type tokenEditor struct {
	text   string
	tokens []lexer.Token
	// replacements has the new text of tokens, by index.
	replacements          map[int]string
	convertsBlockComments bool
}

func newTokenEditor(text string, options sqlparser.ParserOptions) *tokenEditor {
	e := &tokenEditor{text: text, replacements: map[int]string{}}
	for current := range lexer.ScanTokens(text, options) {
		if current.IsCode() {
			e.tokens = append(e.tokens, current)
		}
	}
	return e
}

// hasToken reports whether the token at index, which can be out of range, is one of texts.
func (e *tokenEditor) hasToken(index int, texts ...string) bool {
	return index >= 0 && index < len(e.tokens) && slices.ContainsFunc(texts, func(text string) bool { return strings.EqualFold(e.tokens[index].Text, text) })
}

// skipSequence returns the index after the first of sequences that starts at index, or else index. Spaces separate the tokens of each.
func (e *tokenEditor) skipSequence(index int, sequences ...string) int {
	for _, sequence := range sequences {
		for end := index; ; end++ {
			text, rest, hasMore := strings.Cut(sequence, " ")
			if sequence = rest; !e.hasToken(end, text) {
				break
			} else if !hasMore {
				return end + 1
			}
		}
	}
	return index
}

// findToken returns the first index from start of one of texts outside nested parentheses, or else the number of tokens.
func (e *tokenEditor) findToken(start int, texts ...string) int {
	for index, depth := start, 0; index < len(e.tokens); index++ {
		if depth <= 0 && e.hasToken(index, texts...) {
			return index
		} else if e.hasToken(index, "(") {
			depth++
		} else if e.hasToken(index, ")") {
			depth--
		}
	}
	return len(e.tokens)
}

// skipName returns the index after the name at index, which can be qualified.
func (e *tokenEditor) skipName(index int) int {
	if e.hasToken(index+1, ".") {
		index += 2
	}
	return index + 1
}

// replaceTokens replaces the tokens from start up to end.
func (e *tokenEditor) replaceTokens(start, end int, replacement string) {
	for index := start; index < end; index++ {
		e.replacements[index], replacement = replacement, ""
	}
}

// encloseTokens adds text before the token at start and after the one before end.
func (e *tokenEditor) encloseTokens(start, end int, prefix, suffix string) {
	e.replacements[start] = prefix + e.formatTokens(start, start+1)
	e.replacements[end-1] = e.formatTokens(end-1, end) + suffix
}

// formatSeparator takes the text between two tokens of code.
func (e *tokenEditor) formatSeparator(separator string) string {
	if !e.convertsBlockComments {
		return separator
	}
	var text strings.Builder
	for current := range lexer.ScanTokens(separator, sqlparser.ParserOptions{}) {
		if comment, isBlock := strings.CutPrefix(current.Text, "/*"); isBlock {
			current.Text = "-- " + strings.Join(strings.Fields(strings.TrimSuffix(comment, "*/")), " ") + "\n"
		}
		text.WriteString(current.Text)
	}
	return text.String()
}

// formatTokens returns the text from the token at start up to the one at end.
func (e *tokenEditor) formatTokens(start, end int) string {
	var text strings.Builder
	for index := start; index < min(end, len(e.tokens)); index++ {
		if index > start {
			text.WriteString(e.formatSeparator(e.text[e.tokens[index-1].GetEnd():e.tokens[index].Offset]))
		}
		if replacement, isReplaced := e.replacements[index]; isReplaced {
			text.WriteString(replacement)
		} else {
			text.WriteString(e.tokens[index].Text)
		}
	}
	return text.String()
}

func (e *tokenEditor) String() string {
	if len(e.tokens) == 0 {
		return e.text
	}
	return e.text[:e.tokens[0].Offset] + e.formatTokens(0, len(e.tokens))
}
