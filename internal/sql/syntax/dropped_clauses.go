package syntax

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// This file handles the clauses that vitess accepts and leaves out of the tree. The others that it drops change no
// result: storage options, ALGORITHM, LOCK, FORCE, the visibility of an index, and CASCADE after DROP TABLE.

// The values of Begin.TransactionCharacteristic that Parse adds.
const (
	commitAndChain     = "commit and chain"
	rollbackAndChain   = "rollback and chain"
	ConsistentSnapshot = "with consistent snapshot"
)

// conversionMarker is the name of a dropped column that stands for CONVERT TO.
const conversionMarker = " "

// markedClauses gives the text that substituteSyntax puts in place of the first group of each pattern. No name of a
// savepoint or column ends in a space.
var markedClauses = []struct {
	pattern                     *regexp.Regexp
	replacement, characteristic string
}{
	{regexp.MustCompile(`(?i)\b(commit\s+(?:work\s+)?and\s+chain(?:\s+no\s+release)?)\s*(?:;|$)`), "SAVEPOINT `c `", commitAndChain},
	{regexp.MustCompile(`(?i)\b(rollback\s+(?:work\s+)?and\s+chain(?:\s+no\s+release)?)\s*(?:;|$)`), "SAVEPOINT `r `", rollbackAndChain},
	{regexp.MustCompile(`(?i)\b(start\s+transaction\s+with\s+consistent\s+snapshot)\b`), "SAVEPOINT `s `", ConsistentSnapshot},
	{regexp.MustCompile(`(?i)\b(convert\s+to)\s+character\b`), "DROP `" + conversionMarker + "`, ", ""},
}

// CutChain returns the COMMIT or ROLLBACK of a statement with AND CHAIN, and any other unchanged.
func CutChain(tree sqlparser.Statement) (_ sqlparser.Statement, chains bool) {
	if begin, isBegin := tree.(*sqlparser.Begin); isBegin && begin.TransactionCharacteristic == commitAndChain {
		return &sqlparser.Commit{}, true
	} else if isBegin && begin.TransactionCharacteristic == rollbackAndChain {
		return &sqlparser.Rollback{}, true
	}
	return tree, false
}

// IsConversion reports whether clause is CONVERT TO CHARACTER SET, which vitess does not tell from DEFAULT CHARACTER SET.
func IsConversion(clause *sqlparser.DDL) bool {
	return clause.AlterCollationSpec != nil && clause.SubStatementStr == conversionMarker
}

// FindEngineName returns the value of the option ENGINE in the text of an ALTER TABLE, or an empty string.
func FindEngineName(text string, options sqlparser.ParserOptions) string {
	e := newTokenEditor(text, options)
	for start := e.skipName(e.skipSequence(e.findToken(0, "table")+1, "if exists")); start < len(e.tokens); start = e.findToken(start, ",") + 1 {
		// In any other clause than a list of options, ENGINE is the name of a column or index.
		if keyword := e.findToken(start, "engine", ",", "add", "drop", "modify", "change", "rename", "alter"); e.hasToken(keyword, "engine") {
			name := e.skipSequence(keyword+1, "=")
			return strings.Trim(e.formatTokens(name, name+1), "'\"`")
		}
	}
	return ""
}

// canHaveDroppedClause is false for most statements.
func canHaveDroppedClause(tree sqlparser.Statement, text string) bool {
	switch tree.(type) {
	case *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback:
		return strings.ContainsAny(text, " \t\r\n/")
	case *sqlparser.DDL, *sqlparser.DBDDL, *sqlparser.AlterTable:
		return true
	default:
		return false
	}
}

func hasMarkedClause(tree sqlparser.Statement, text string, options sqlparser.ParserOptions) bool {
	if !canHaveDroppedClause(tree, text) {
		return false
	}
	masked := maskQuotations(text, options)
	for _, clause := range markedClauses {
		if clause.pattern.MatchString(masked) {
			return true
		}
	}
	return false
}

// restoreClause replaces the markers of markedClauses, and returns any other node unchanged.
func restoreClause(node any) any {
	switch node := node.(type) {
	case *sqlparser.Savepoint:
		for _, clause := range markedClauses {
			if clause.replacement == "SAVEPOINT `"+node.Identifier+"`" {
				return &sqlparser.Begin{TransactionCharacteristic: clause.characteristic}
			}
		}
	case *sqlparser.AlterTable:
		for index := len(node.Statements) - 2; index >= 0; index-- {
			if marker, next := node.Statements[index].Column.String(), node.Statements[index+1]; marker == conditionMarker ||
				marker == conversionMarker && next.AlterCollationSpec != nil {
				next.SubStatementStr, node.Statements = marker, slices.Delete(node.Statements, index, index+1)
			}
		}
	}
	return node
}

// definitionPrefix matches the outline of a statement up to a clause, but not into the query of a new table.
const definitionPrefix = `(?:create|alter) (?:ignore |temporary )?(?:table|database|schema) (?:[^;]* )?`

// droppedClauses has patterns for the result of formatOutline.
var droppedClauses = []struct {
	pattern *regexp.Regexp
	refusal error
}{
	{
		regexp.MustCompile(` (?:commit|rollback) (?:work )?(?:and (?:no )?chain )?release ;`),
		NewUnsupportedError("RELEASE after COMMIT or ROLLBACK", "close the connection"),
	},
	{regexp.MustCompile(definitionPrefix + `partition by `), errPartitioning},
	{
		regexp.MustCompile(definitionPrefix + `alter (?:check|constraint) \S+ (?:not )?enforced `),
		NewUnsupportedError("ALTER CHECK", "drop the constraint and add it again, in one ALTER TABLE"),
	},
	{
		regexp.MustCompile(definitionPrefix + `(?:discard|import) tablespace `),
		NewUnsupportedError("DISCARD or IMPORT TABLESPACE", "use meshdb export and meshdb import"),
	},
	{
		regexp.MustCompile(definitionPrefix + `with system versioning `),
		NewUnsupportedError("WITH SYSTEM VERSIONING", "use meshdb log and meshdb diff"),
	},
	{
		regexp.MustCompile(definitionPrefix + `(?:encryption (?:= )?'y'|encrypted (?:= )?yes) `),
		NewUnsupportedError("an encrypted table", "put the data directory on an encrypted disk"),
	},
	{
		regexp.MustCompile(definitionPrefix + `(?:union (?:= )?\(|connection (?:= )?'|sequence (?:= )?[1-9]|engine (?:= )?(?:blackhole|federated|merge|mrg_myisam) )`),
		NewUnsupportedError("a table that does not store its own rows", "use an ordinary table or a view"),
	},
}

var errInvisibleColumn = NewUnsupportedError("an INVISIBLE column", "use a view without the column")

// checkDroppedClauses refuses tree if its text has a dropped clause that would change a result.
func checkDroppedClauses(ctx context.Context, tree sqlparser.Statement, text string, options sqlparser.ParserOptions) error {
	if !canHaveDroppedClause(tree, text) {
		return nil
	}
	outline := formatOutline(text, options)
	for _, clause := range droppedClauses {
		if clause.pattern.MatchString(outline) {
			return clause.refusal
		}
	}
	// INVISIBLE can also be a name or an option of an index. The grammar allows VISIBLE everywhere but after a column.
	var probe strings.Builder
	for current := range lexer.ScanTokens(text, options) {
		if strings.EqualFold(current.Text, "invisible") {
			current.Text = "visible"
		}
		probe.WriteString(current.Text)
	}
	if probe.Len() < len(text) {
		if _, _, err := parseExtended(ctx, probe.String(), false, options); err != nil {
			return errInvisibleColumn
		}
	}
	return nil
}

// formatOutline returns the tokens of text that are outside parentheses, in lowercase and each after a space. A
// quotation of more than one character is empty, and a semicolon precedes each SELECT and follows the last token.
func formatOutline(text string, options sqlparser.ParserOptions) string {
	var outline strings.Builder
	depth := 0
	for current := range lexer.ScanTokens(text, options) {
		word := strings.ToLower(current.Text)
		switch {
		case current.Kind == lexer.QuotedName:
			word = "``"
		case current.Kind == lexer.String && len(word) == len("'y'"):
			word = "'" + word[1:2] + "'"
		case current.Kind == lexer.String:
			word = "''"
		case word == "select":
			word = "; select"
		case word == ")":
			depth--
		}
		if depth == 0 && current.IsCode() {
			outline.WriteString(" " + word)
		}
		if word == "(" {
			depth++
		}
	}
	return outline.String() + " ;"
}
