package syntax

import (
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const (
	// maxTokenCount bounds the memory of a statement's tree and plan, which take about 140 bytes a token.
	maxTokenCount = 8_000_000
	// maxExpressionTokenCount bounds the depth of a tree before checkTree can, because the parser recurses over it too.
	maxExpressionTokenCount = 250_000
)

const errorCapacityExceeded = 3170

var (
	errTooManyTokens = mysql.NewSQLError(errorCapacityExceeded, "",
		"the statement exceeds the limit of %d tokens (values, names and operators); split it into several", maxTokenCount)
	errExpressionTooLong = mysql.NewSQLError(errorStackOverrun, "",
		"an expression exceeds the limit of %d tokens (values, names and operators)", maxExpressionTokenCount)
)

// tokenList measures the comma-separated elements inside one pair of parentheses.
type tokenList struct {
	// tokenCount counts the current element's own tokens, and nestedLength is the length of its longest list.
	tokenCount, nestedLength int
	length                   int // the greatest sum of the two in any element
}

// checkTokens checks the first statement of text.
func checkTokens(text string, options sqlparser.ParserOptions) error {
	if len(text) <= maxExpressionTokenCount {
		return nil
	}
	tokenizer, lists, setOperatorCount := sqlparser.NewStringTokenizer(text), []tokenList{{}}, 0
	if options.AnsiQuotes {
		tokenizer = sqlparser.NewStringTokenizerForAnsiQuotes(text)
	}
	hasBody := false // whose statements end in semicolons
	for range maxTokenCount + 1 {
		token, _ := tokenizer.Scan()
		list := &lists[len(lists)-1]
		list.tokenCount++
		list.length = max(list.length, list.tokenCount+list.nestedLength)
		if list.length+len(lists)+setOperatorCount > maxExpressionTokenCount {
			return errExpressionTooLong
		}
		switch token {
		case 0, sqlparser.LEX_ERROR:
			return nil
		case ';':
			if !hasBody {
				return nil
			}
		case sqlparser.PROCEDURE, sqlparser.FUNCTION, sqlparser.TRIGGER, sqlparser.EVENT:
			hasBody = true
		case ',':
			list.tokenCount, list.nestedLength = 0, 0
		case sqlparser.UNION, sqlparser.INTERSECT, sqlparser.EXCEPT: // they nest across commas
			setOperatorCount++
		case '(':
			lists = append(lists, tokenList{})
		case ')':
			if len(lists) > 1 {
				lists = lists[:len(lists)-1]
				lists[len(lists)-1].nestedLength = max(lists[len(lists)-1].nestedLength, list.length)
			}
		}
	}
	return errTooManyTokens
}
