package syntax

import (
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file divides text into tokens by MySQL's rules. vitess's tokenizer has other rules for comments and escapes, so
// it sees only the result of NormalizeText.

type tokenKind int

const (
	tokenSpace tokenKind = iota
	tokenComment
	// tokenDirective is the start or end of an executable comment, or a whole one that is for another server.
	tokenDirective
	tokenString
	tokenQuotedName
	// tokenWord is a keyword, an unquoted name or a number.
	tokenWord
	// tokenSymbol is any other byte, or a comment that is not closed.
	tokenSymbol
)

// serverVersion is the version that the server announces, in the form of an executable comment.
const serverVersion = 80031

type token struct {
	kind   tokenKind
	text   string
	offset int
	// isInDirective is true if an executable comment is open after the token.
	isInDirective bool
}

func (t token) getEnd() int { return t.offset + len(t.text) }

// isCode is false for a token that only separates others.
func (t token) isCode() bool { return t.kind > tokenDirective }

// scanTokens yields tokens whose concatenation is text. A quotation that is not closed extends to the end.
func scanTokens(text string, options sqlparser.ParserOptions) iter.Seq[token] {
	return func(yield func(token) bool) {
		for current := (token{}); current.getEnd() < len(text); {
			current.offset = current.getEnd()
			rest, length := text[current.offset:], 1
			switch first := rest[0]; {
			case isWordByte(first):
				for current.kind = tokenWord; length < len(rest) && isWordByte(rest[length]); {
					length++
				}
			case first == ' ' || '\t' <= first && first <= '\r':
				current.kind = tokenSpace
			case first == '`' || first == '"' && options.AnsiQuotes:
				current.kind, length = tokenQuotedName, measureQuotation(rest, false)
			case first == '\'' || first == '"':
				current.kind, length = tokenString, measureQuotation(rest, true)
			case first == '#' || strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' ' || rest[2] == 0x7f):
				line, _, _ := strings.Cut(rest, "\n")
				current.kind, length = tokenComment, len(line)
			case strings.HasPrefix(rest, "/*"):
				var opensDirective bool
				current.kind, length, opensDirective = measureComment(rest)
				current.isInDirective = current.isInDirective || opensDirective
			case current.isInDirective && strings.HasPrefix(rest, "*/"):
				current.kind, length, current.isInDirective = tokenDirective, len("*/"), false
			default:
				current.kind = tokenSymbol
			}
			if current.text = rest[:length]; !yield(current) {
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
func measureQuotation(text string, hasEscapes bool) int {
	for offset := 1; offset < len(text); offset++ {
		if hasEscapes && text[offset] == '\\' || text[offset] == text[0] && offset+1 < len(text) && text[offset+1] == text[0] {
			offset++
		} else if text[offset] == text[0] {
			return offset + 1
		}
	}
	return len(text)
}

// measureComment returns the token at the start of text, which starts with "/*".
func measureComment(text string) (_ tokenKind, length int, opensDirective bool) {
	const minVersionLength, maxVersionLength = 5, 6
	kind := tokenComment
	if body, isExecutable := strings.CutPrefix(text, "/*!"); isExecutable {
		digits := body[:min(len(body), maxVersionLength)]
		if digits = digits[:len(digits)-len(strings.TrimLeft(digits, "0123456789"))]; len(digits) < minVersionLength {
			digits = ""
		}
		if version, _ := strconv.Atoi(digits); version <= serverVersion { // no digits are version 0
			return tokenDirective, len("/*!") + len(digits), true
		}
		kind = tokenDirective
	} else if strings.HasPrefix(text, "/*M!") { // MariaDB's
		kind = tokenDirective
	}
	// Only an executable comment can contain another.
	for offset, isNested := len("/*"), false; offset < len(text); offset++ {
		if rest := text[offset:]; kind == tokenDirective && !isNested && strings.HasPrefix(rest, "/*") {
			offset, isNested = offset+1, true
		} else if strings.HasPrefix(rest, "*/") && isNested {
			offset, isNested = offset+1, false
		} else if strings.HasPrefix(rest, "*/") {
			return kind, offset + len("*/"), false
		}
	}
	return tokenSymbol, len(text), false
}

// unclosedComment is text that vitess refuses.
const unclosedComment = "/* is not closed"

// dumpedYearType is how mariadb-dump writes the type YEAR. vitess refuses the length.
const dumpedYearType = " year(4)"

// NormalizeText returns text with the same meaning to MySQL, on which vitess agrees. It has no executable comment. vitess
// takes "//" and any "--" for a comment, drops the backslash of '\%' and '\_', runs the executable comments of any
// version without the options, does not join strings across a comment, drops the collation of SET NAMES, and takes the
// prefix of N'text' for a column.
func NormalizeText(text string, options sqlparser.ParserOptions) string {
	var normalized []byte
	var last, lastCode token
	var earlierCode [2]string     // the two tokens before lastCode
	copiedEnd, codeLength := 0, 0 // codeLength is the length of the result up to the end of lastCode
	replace := func(start, end int, replacement string) {
		normalized, copiedEnd = append(append(normalized, text[copiedEnd:start]...), replacement...), end
	}
	for current := range scanTokens(text, options) {
		switch rest := text[current.offset:]; {
		case current.kind == tokenDirective, current.text == "\v", current.text == "\f":
			replace(current.offset, current.getEnd(), " ")
		case current.kind == tokenString:
			if lastCode.kind == tokenString && strings.TrimSpace(text[lastCode.getEnd():current.offset]) != "" {
				replace(current.offset, current.offset, "")
				normalized = append(normalized[:codeLength], ' ')
			}
			for offset := current.offset; offset < current.getEnd()-1; offset++ {
				if text[offset] == '\\' {
					if offset++; text[offset] == '%' || text[offset] == '_' {
						replace(offset, offset, `\`)
					}
				}
			}
		case (strings.HasPrefix(rest, "N'") || strings.HasPrefix(rest, "n'")) && last.text != "." && last.text != "@":
			replace(current.offset, current.getEnd(), " ")
		case current.kind == tokenWord && !strings.EqualFold(current.text, "column") && endsInChange(earlierCode, lastCode.text):
			replace(current.offset, current.getEnd(), "`"+current.text+"`")
		case current.kind == tokenSpace && strings.HasPrefix(rest, dumpedYearType):
			replace(current.offset, current.offset+len(dumpedYearType), " year")
		case strings.EqualFold(current.text, "collate") && strings.EqualFold(earlierCode[0], "set") && strings.EqualFold(earlierCode[1], "names"):
			replace(current.offset, current.getEnd(), ", collation_connection =")
		case strings.EqualFold(current.text, "binary") && strings.EqualFold(lastCode.text, "collate") && strings.EqualFold(earlierCode[0], "names"):
			replace(current.offset, current.getEnd(), "'binary'")
		case current.kind != tokenSymbol:
		case len(current.text) > 1:
			replace(current.offset, current.getEnd(), unclosedComment)
		case current.text == "\x00": // it would start a string
			replace(current.offset, current.getEnd(), "\x01")
		case strings.HasPrefix(rest, "--"), strings.HasPrefix(rest, "//"):
			replace(current.getEnd(), current.getEnd(), " ")
		}
		if last = current; current.isCode() {
			earlierCode = [2]string{earlierCode[1], lastCode.text}
			lastCode, codeLength = current, len(normalized)+current.getEnd()-copiedEnd
		}
	}
	if last.isInDirective {
		replace(len(text), len(text), "\n"+unclosedComment)
	}
	if copiedEnd == 0 {
		return text
	}
	return string(append(normalized, text[copiedEnd:]...))
}

// endsInChange reports whether three tokens end in the CHANGE [COLUMN] of ALTER TABLE, after which vitess refuses a name that is a keyword.
func endsInChange(earlierCode [2]string, last string) bool {
	if strings.EqualFold(last, "column") {
		earlierCode[1], last = earlierCode[0], earlierCode[1]
	}
	return strings.EqualFold(last, "change") && !slices.Contains([]string{"", ".", "@", ";"}, earlierCode[1])
}

// maskQuotations replaces each byte of a comment by a space, and of a quotation by a quote.
func maskQuotations(text string, options sqlparser.ParserOptions) string {
	var masked strings.Builder
	for current := range scanTokens(text, options) {
		switch current.kind {
		case tokenComment, tokenDirective:
			masked.WriteString(strings.Repeat(" ", len(current.text)))
		case tokenString, tokenQuotedName:
			masked.WriteString(strings.Repeat("'", len(current.text)))
		default:
			masked.WriteString(current.text)
		}
	}
	return masked.String()
}
