// Package lexer divides SQL text into tokens by MySQL's rules, for statements, scripts and stored expressions alike.
package lexer

import (
	"iter"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Kind classifies a Token.
type Kind int

// The kinds of token.
const (
	Space Kind = iota
	Comment
	// Directive is the start or end of an executable comment, or a whole one that is for another server.
	Directive
	String
	QuotedName
	// Word is a keyword, an unquoted name or a number.
	Word
	// Symbol is any other byte, or a comment that is not closed.
	Symbol
)

// serverVersion is the version that the server announces, in the form of an executable comment.
const serverVersion = 80031

// Token is a part of a text, which starts at Offset.
type Token struct {
	Kind   Kind
	Text   string
	Offset int
	// IsUnclosed is true for a quotation or block comment that the text does not close.
	IsUnclosed bool
	// IsInDirective is true if an executable comment is open after the token.
	IsInDirective bool
}

// GetEnd returns the offset after the token.
func (t Token) GetEnd() int { return t.Offset + len(t.Text) }

// IsCode is false for a token that only separates others.
func (t Token) IsCode() bool { return t.Kind > Directive }

// ScanTokens yields tokens whose concatenation is text. A quotation that is not closed extends to the end.
func ScanTokens(text string, options sqlparser.ParserOptions) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for current := (Token{}); current.GetEnd() < len(text); {
			current.Offset = current.GetEnd()
			rest, length := text[current.Offset:], 1
			switch first := rest[0]; {
			case isWordByte(first):
				for current.Kind = Word; length < len(rest) && isWordByte(rest[length]); {
					length++
				}
			case first == ' ' || '\t' <= first && first <= '\r':
				current.Kind = Space
			case first == '`' || first == '"' && options.AnsiQuotes:
				current.Kind = QuotedName
				length, current.IsUnclosed = measureQuotation(rest, false)
			case first == '\'' || first == '"':
				current.Kind = String
				length, current.IsUnclosed = measureQuotation(rest, true)
			case first == '#' || strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' ' || rest[2] == 0x7f):
				line, _, _ := strings.Cut(rest, "\n")
				current.Kind, length = Comment, len(line)
			case strings.HasPrefix(rest, "/*"):
				var opensDirective bool
				current.Kind, length, opensDirective = measureComment(rest)
				current.IsInDirective, current.IsUnclosed = current.IsInDirective || opensDirective, current.Kind == Symbol
			case current.IsInDirective && strings.HasPrefix(rest, "*/"):
				current.Kind, length, current.IsInDirective = Directive, len("*/"), false
			default:
				current.Kind = Symbol
			}
			if current.Text = rest[:length]; !yield(current) {
				return
			}
		}
	}
}

func isWordByte(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || '0' <= character && character <= '9' || character == '_' || character == '$' ||
		character >= 0x80
}

// measureQuotation returns the length of the quotation at the start of text.
func measureQuotation(text string, hasEscapes bool) (length int, isUnclosed bool) {
	for offset := 1; offset < len(text); offset++ {
		if hasEscapes && text[offset] == '\\' || text[offset] == text[0] && offset+1 < len(text) && text[offset+1] == text[0] {
			offset++
		} else if text[offset] == text[0] {
			return offset + 1, false
		}
	}
	return len(text), true
}

// measureComment returns the token at the start of text, which starts with "/*".
func measureComment(text string) (_ Kind, length int, opensDirective bool) {
	const minVersionLength, maxVersionLength = 5, 6
	kind := Comment
	if body, isExecutable := strings.CutPrefix(text, "/*!"); isExecutable {
		digits := body[:min(len(body), maxVersionLength)]
		if digits = digits[:len(digits)-len(strings.TrimLeft(digits, "0123456789"))]; len(digits) < minVersionLength {
			digits = ""
		}
		if version, _ := strconv.Atoi(digits); version <= serverVersion { // no digits are version 0
			return Directive, len("/*!") + len(digits), true
		}
		kind = Directive
	} else if strings.HasPrefix(text, "/*M!") { // MariaDB's
		kind = Directive
	}
	// Only an executable comment can contain another.
	for offset, isNested := len("/*"), false; offset < len(text); offset++ {
		if rest := text[offset:]; kind == Directive && !isNested && strings.HasPrefix(rest, "/*") {
			offset, isNested = offset+1, true
		} else if strings.HasPrefix(rest, "*/") && isNested {
			offset, isNested = offset+1, false
		} else if strings.HasPrefix(rest, "*/") {
			return kind, offset + len("*/"), false
		}
	}
	return Symbol, len(text), false
}

// UnquoteName returns the name that the text of a Word or QuotedName stands for.
func UnquoteName(text string) string {
	if !strings.HasPrefix(text, "`") && !strings.HasPrefix(text, `"`) {
		return text
	}
	quote := text[:1]
	return strings.ReplaceAll(strings.TrimSuffix(text[1:], quote), quote+quote, quote)
}
