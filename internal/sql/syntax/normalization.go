package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// vitess's tokenizer has other rules than MySQL for comments and escapes, so it sees only the result of NormalizeText.

// unclosedComment is text that vitess refuses.
const unclosedComment = "/* is not closed"

// dumpedYearType is how mariadb-dump writes the type YEAR. vitess refuses the length.
const dumpedYearType = " year(4)"

// selectModifiers lists the keywords that can precede a select list.
var selectModifiers = strings.Fields("select all distinct distinctrow straight_join sql_calc_found_rows sql_cache sql_no_cache")

// NormalizeText returns text with the same meaning to MySQL, on which vitess agrees. It has no executable comment. vitess
// takes "//" and any "--" for a comment, drops the backslash of '\%' and '\_', runs the executable comments of any
// version without the options, does not join strings across a comment, drops the collation of SET NAMES, and takes the
// prefix of N'text' for a column.
func NormalizeText(text string, options sqlparser.ParserOptions) string {
	var normalized []byte
	var last, lastCode lexer.Token
	var earlierCode [2]string     // the two tokens before lastCode
	copiedEnd, codeLength := 0, 0 // codeLength is the length of the result up to the end of lastCode
	replace := func(start, end int, replacement string) {
		normalized, copiedEnd = append(append(normalized, text[copiedEnd:start]...), replacement...), end
	}
	for current := range lexer.ScanTokens(text, options) {
		switch rest := text[current.Offset:]; {
		case current.Kind == lexer.Directive, current.Text == "\v", current.Text == "\f":
			replace(current.Offset, current.GetEnd(), " ")
		case current.Kind == lexer.String:
			if lastCode.Kind == lexer.String && strings.TrimSpace(text[lastCode.GetEnd():current.Offset]) != "" {
				replace(current.Offset, current.Offset, "")
				normalized = append(normalized[:codeLength], ' ')
			}
			for offset := current.Offset; offset < current.GetEnd()-1; offset++ {
				if text[offset] == '\\' {
					if offset++; text[offset] == '%' || text[offset] == '_' {
						replace(offset, offset, `\`)
					}
				}
			}
		case (strings.HasPrefix(rest, "N'") || strings.HasPrefix(rest, "n'")) && last.Text != "." && last.Text != "@":
			replace(current.Offset, current.GetEnd(), " ")
		case current.Kind == lexer.Word && !strings.EqualFold(current.Text, "column") && !strings.EqualFold(current.Text, "if") && endsInChange(earlierCode, lastCode.Text):
			replace(current.Offset, current.GetEnd(), "`"+current.Text+"`")
		case current.Kind == lexer.Space && strings.HasPrefix(rest, dumpedYearType):
			replace(current.Offset, current.Offset+len(dumpedYearType), " year")
		case strings.EqualFold(current.Text, "collate") && strings.EqualFold(earlierCode[0], "set") && strings.EqualFold(earlierCode[1], "names"):
			replace(current.Offset, current.GetEnd(), ", collation_connection =")
		case strings.EqualFold(current.Text, "binary") && strings.EqualFold(lastCode.Text, "collate") && strings.EqualFold(earlierCode[0], "names"):
			replace(current.Offset, current.GetEnd(), "'binary'")
		case strings.EqualFold(current.Text, "sql_buffer_result") && slices.Contains(selectModifiers, strings.ToLower(lastCode.Text)): // it would be a column
			replace(current.Offset, current.GetEnd(), " ")
		case current.Kind != lexer.Symbol:
		case len(current.Text) > 1:
			replace(current.Offset, current.GetEnd(), unclosedComment)
		case current.Text == "\x00": // it would start a string
			replace(current.Offset, current.GetEnd(), "\x01")
		case strings.HasPrefix(rest, "--"), strings.HasPrefix(rest, "//"):
			replace(current.GetEnd(), current.GetEnd(), " ")
		}
		if last = current; current.IsCode() {
			earlierCode = [2]string{earlierCode[1], lastCode.Text}
			lastCode, codeLength = current, len(normalized)+current.GetEnd()-copiedEnd
		}
	}
	if last.IsInDirective {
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
	for current := range lexer.ScanTokens(text, options) {
		switch current.Kind {
		case lexer.Comment, lexer.Directive:
			masked.WriteString(strings.Repeat(" ", len(current.Text)))
		case lexer.String, lexer.QuotedName:
			masked.WriteString(strings.Repeat("'", len(current.Text)))
		default:
			masked.WriteString(current.Text)
		}
	}
	return masked.String()
}
