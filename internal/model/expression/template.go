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
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	lru "github.com/hashicorp/golang-lru/v2"

	"meshdb/internal/model/lexer"
)

// maxTextLength bounds an expression, because Parse can take time quadratic in it.
const maxTextLength = 64 << 10

// Template is an expression split at its column references. It is immutable.
type Template struct {
	// ColumnNames holds the unqualified name of each reference, in order of appearance.
	ColumnNames []string
	// fragments holds the text before, between and after the references.
	fragments     []string
	hasQueryRules bool
}

// templates maps text to its *Template.
var templates = newCache[*Template]()

// maxCachedCount bounds each cache of this package. A catalog holds its own programs, so an eviction costs only a parse.
const maxCachedCount = 4096

func newCache[T any]() *lru.Cache[string, T] {
	cache, _ := lru.New[string, T](maxCachedCount) // it fails only for a size below 1
	return cache
}

// Parse finds the column references of an expression. It keeps the rest of the text as written.
func Parse(text string) (*Template, error) {
	if cached, ok := templates.Get(text); ok {
		return cached, nil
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
	tokens := slices.DeleteFunc(listNames(text), func(candidate token) bool { return !slices.Contains(names, strings.ToLower(candidate.name)) })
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
	templates.Add(text, template)
	return template, nil
}

type token struct {
	start, end int
	name       string
}

// listNames returns the words and quoted names of text. The range of each includes its qualifiers.
func listNames(text string) (names []token) {
	for current := range lexer.ScanTokens(text, sqlparser.ParserOptions{}) {
		if current.Kind != lexer.Word && current.Kind != lexer.QuotedName {
			continue
		}
		name := token{current.Offset, current.GetEnd(), lexer.UnquoteName(current.Text)}
		if last := len(names) - 1; last >= 0 && text[names[last].end:name.start] == "." {
			name.start, names = names[last].start, names[:last]
		}
		names = append(names, name)
	}
	return names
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
