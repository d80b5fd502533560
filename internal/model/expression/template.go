// Package expression parses and evaluates the scalar SQL expressions that a schema stores: CHECK
// constraints, generated columns and defaults.
//
// A Template separates an expression from the names of its columns, so it survives a rename. A Program
// gives the same result for the same values on every node, whatever its clock, time zone, session
// settings or processor; Compile refuses an expression for which that might not hold.
package expression

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// maxTextLength bounds an expression, because Parse can take time quadratic in it.
const maxTextLength = 64 << 10

// Template is an expression split at its column references. It is immutable.
type Template struct {
	// ColumnNames holds the unqualified name of each reference, in order of appearance.
	ColumnNames []string
	// fragments holds the text before, between and after the references.
	fragments []string
}

// templates maps text to its *Template.
var templates sync.Map

const identifierPattern = "(?:`(?:[^`]|``)*`|[0-9A-Za-z_$@\\x{80}-\\x{10ffff}]+)"

// tokenPattern matches string literals and comments, in order to skip them, and possibly qualified
// identifiers. Its group is the unqualified identifier.
var tokenPattern = regexp.MustCompile(`(?s)'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|/\*.*?\*/|(?:--\s|#)[^\n]*|` +
	`(?:` + identifierPattern + `\.)*(` + identifierPattern + `)`)

// Parse finds the column references of an expression. It keeps the rest of the text as written.
func Parse(text string) (*Template, error) {
	if cached, ok := templates.Load(text); ok {
		return cached.(*Template), nil
	}
	if len(text) > maxTextLength {
		return nil, fmt.Errorf("the expression has %d bytes; the limit is %d", len(text), maxTextLength)
	}
	names, err := findColumnNames(text)
	if err != nil {
		return nil, err
	}
	// The parser reports no offsets, so find the tokens that are spelled like a column. Where there are
	// too many, as in "day + INTERVAL 1 day", ask the parser about each.
	var tokens []token
	for _, match := range tokenPattern.FindAllStringSubmatchIndex(text, -1) {
		if match[2] >= 0 {
			if name := unquote(text[match[2]:match[3]]); slices.Contains(names, strings.ToLower(name)) {
				tokens = append(tokens, token{match[0], match[1], name})
			}
		}
	}
	if len(tokens) > len(names) {
		tokens = slices.DeleteFunc(tokens, func(candidate token) bool { return !candidate.isColumnReference(text) })
	}
	if len(tokens) != len(names) {
		return nil, errors.New("the expression's column references are ambiguous: quote each with backticks")
	}
	template, offset := &Template{}, 0
	for _, reference := range tokens {
		template.fragments = append(template.fragments, text[offset:reference.start])
		template.ColumnNames = append(template.ColumnNames, reference.name)
		offset = reference.end
	}
	template.fragments = append(template.fragments, text[offset:])
	templates.Store(text, template)
	return template, nil
}

type token struct {
	start, end int
	name       string
}

func (t token) isColumnReference(text string) bool {
	const probe = "mesh column probe"
	names, err := findColumnNames(text[:t.start] + QuoteIdentifier(probe) + text[t.end:])
	return err == nil && slices.Contains(names, probe)
}

// findColumnNames returns the lowercase name of every column reference in text.
func findColumnNames(text string) ([]string, error) {
	var names []string
	err := walkExpression(text, func(node sqlparser.SQLNode) error {
		switch typed := node.(type) {
		case *sqlparser.Subquery:
			return errors.New("a stored expression cannot contain a subquery")
		case *sqlparser.ColName:
			if strings.HasPrefix(typed.Name.String(), "@") || strings.HasPrefix(typed.Qualifier.Name.String(), "@") {
				return errors.New("a stored expression cannot refer to a variable")
			}
			names = append(names, typed.Name.Lowered())
		}
		return nil
	})
	return names, err
}

// parseExpression returns the syntax of text.
func parseExpression(text string) (sqlparser.Expr, error) {
	statement, err := sqlparser.Parse("select (" + text + "\n)")
	if err != nil {
		return nil, err
	}
	if query, ok := statement.(*sqlparser.Select); ok && len(query.SelectExprs) == 1 && len(query.From) == 0 {
		if selected, ok := query.SelectExprs[0].(*sqlparser.AliasedExpr); ok {
			return selected.Expr, nil
		}
	}
	return nil, errors.New("expected one scalar expression")
}

// walkExpression parses text and visits every node, until visit returns an error.
func walkExpression(text string, visit func(sqlparser.SQLNode) error) (err error) {
	defer convertPanic(&err)
	root, err := parseExpression(text)
	if err != nil {
		return err
	}
	var visitNode sqlparser.Visit
	visitNode = func(node sqlparser.SQLNode) (bool, error) {
		if substring, ok := node.(*sqlparser.SubstrExpr); ok && substring.Name == nil {
			// Walk skips the arguments of SUBSTRING('literal' FROM ...).
			return false, sqlparser.Walk(visitNode, substring.From, substring.To)
		}
		return true, visit(node)
	}
	return sqlparser.Walk(visitNode, root)
}

// convertPanic, when deferred, turns a panic into an error. go-mysql-server's builder reports its
// errors by panicking, and an expression or a value can come from a peer.
func convertPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%v", cause)
	}
}

// Render returns the expression with its references replaced by names, which is parallel to ColumnNames.
func (t *Template) Render(names []string) string {
	var text strings.Builder
	for i, name := range names {
		text.WriteString(t.fragments[i])
		text.WriteString(QuoteIdentifier(name))
	}
	text.WriteString(t.fragments[len(names)])
	return text.String()
}

// QuoteIdentifier returns name in backticks.
func QuoteIdentifier(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

func unquote(identifier string) string {
	if identifier[0] != '`' {
		return identifier
	}
	return strings.ReplaceAll(identifier[1:len(identifier)-1], "``", "`")
}
