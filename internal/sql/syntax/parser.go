// Package syntax parses statements within limits. Every later stage recurses over the tree, and a stack overflow ends
// the process, so a tree is checked here before anything else visits it.
//
// Invariants:
//   - The text of every statement, view and routine reaches vitess through Parse, and so through NormalizeText.
//   - A clause is implemented, is known to change no result, or is refused: by CheckSupport if the tree has it, and by
//     Parse if vitess drops it.
package syntax

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
	"meshdb/internal/model/typing"
)

// Parse is MySQL's parser with the limits, of which it reports an exceeded one as a *mysql.SQLError. The offsets of
// the tree are in the text that it returns, which is normalized. The remainder is as it was written, because the
// statement can change the options. If allowsMore is set, it skips empty statements.
var Parse typing.ParseFunc = func(
	ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (_ sqlparser.Statement, parsedText, remainder string, _ error) {
	if allowsMore {
		query, remainder = cutFirstStatement(query, options)
	}
	normalized := sql.RemoveSpaceAndDelimiter(NormalizeText(query, options), delimiter)
	statement, parsedText, err := parseExtended(ctx, normalized, allowsMore, options)
	if parsedText = sql.RemoveSpaceAndDelimiter(parsedText, delimiter); err == nil {
		err = checkDroppedClauses(ctx, statement, parsedText, options)
	}
	if err != nil {
		return nil, parsedText, "", err
	}
	if allowsMore && remainder == "" && strings.Contains(query, ";") {
		remainder = skipSemicolons(query, strings.Count(maskQuotations(parsedText, options), ";")+1, options)
	}
	if sql.RemoveSpaceAndDelimiter(remainder, delimiter) == "" {
		remainder = ""
	}
	return statement, trimDefinition(statement, parsedText, options), remainder, nil
}

// bodyKeywords are those of the statements that can contain semicolons.
var bodyKeywords = []string{"trigger", "procedure", "function", "event"}

// cutFirstStatement divides text after its first statement that is not empty, unless only a parser can find its end.
func cutFirstStatement(text string, options sqlparser.ParserOptions) (first, remainder string) {
	start, verb := 0, ""
	for current := range lexer.ScanTokens(text, options) {
		switch {
		case !current.IsCode():
		case current.Text == ";" && !current.IsInDirective && verb == "":
			start = current.GetEnd()
		case current.Text == ";" && !current.IsInDirective:
			return text[start:current.Offset], text[current.GetEnd():]
		case verb == "":
			verb = strings.ToLower(current.Text)
		case (verb == "create" || verb == "alter") && slices.Contains(bodyKeywords, strings.ToLower(current.Text)):
			return text[start:], ""
		}
	}
	return text[start:], ""
}

// skipSemicolons returns the text after the first semicolonCount semicolons that are outside quotations and comments.
func skipSemicolons(text string, semicolonCount int, options sqlparser.ParserOptions) string {
	for current := range lexer.ScanTokens(text, options) {
		if current.Text != ";" {
			continue
		} else if semicolonCount--; semicolonCount == 0 && current.IsInDirective {
			return "/*! " + text[current.GetEnd():]
		} else if semicolonCount == 0 {
			return text[current.GetEnd():]
		}
	}
	return ""
}

// parseWithinLimits parses text or, if allowsMore is set, its first statement. It returns the offset after that.
func parseWithinLimits(ctx context.Context, text string, allowsMore bool, options sqlparser.ParserOptions) (tree sqlparser.Statement, end int, err error) {
	if err = checkTokens(text, options); err != nil {
		return nil, 0, err
	}
	if end = len(text); allowsMore {
		tree, end, err = sqlparser.ParseOneWithOptions(ctx, text, options)
	} else {
		tree, err = sqlparser.ParseWithOptions(ctx, text, options)
	}
	if err == nil {
		err = checkTree(tree)
	}
	if err != nil {
		return nil, 0, err
	}
	return tree, min(end, len(text)), nil
}
