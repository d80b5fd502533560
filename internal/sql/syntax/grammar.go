package syntax

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dolthub/vitess/go/vt/vterrors"

	"meshdb/internal/model/typing"
)

// This file reads the syntax that vitess's grammar lacks, by substituting text of the same length that it accepts. The
// offsets in the tree then hold for the original text, which is what a view or trigger stores.

// A marker is a sequence of unary operators that has no other use.
const (
	AnyMarker    = "+!+"
	AllMarker    = "+!-"
	RollupMarker = "-!+"
)

// unitMarker replaces the underscore in a unit such as HOUR_MINUTE, which vitess accepts only if it is no keyword.
const unitMarker = "0"

// The patterns match text whose quotations and comments are masked.
var (
	quantifierPattern = regexp.MustCompile(`(?i)(?:^|[^<=>!])(?:[<>!]?=|<>|[<>])\s*(any|some|all)[\s(]*\(\s*(?:select|with)\b`)
	rollupPattern     = regexp.MustCompile(`(?i)\b(with\s+rollup)\b`)
	definerPattern    = regexp.MustCompile(`(?i)\b(definer\s*=\s*current_user\b(?:\s*\(\s*\))?)\s*(?:sql|view|trigger|procedure|event)\b`)
	unitPattern       = regexp.MustCompile(`(?i)\b(year_month|day_hour|(?:day|hour)_minute|(?:day|hour|minute|second)_(?:micro)?second)\b`)
	extractionPattern = regexp.MustCompile(`(?i)\bextract\s*\(\s*\w+`)
	orderPattern      = regexp.MustCompile(`(?i)\border\s+by\b`)
	markerPattern     = regexp.MustCompile(`[-+~]![-+~]|\pL0\pL`)
)

// parseExtended parses the first statement of query, which is normalized, and returns its text. It extends the library's
// grammar by ANY, SOME, ALL, WITH ROLLUP, DEFINER=CURRENT_USER, INTERVAL units of several fields, the types of temporal
// literals, parentheses around a whole query, and the syntax of dropped_clauses.go, marked_tokens.go, synonyms.go,
// maintenance.go, alterations.go, passwords.go and functions.go.
func parseExtended(ctx context.Context, query string, allowsMore bool, options sqlparser.ParserOptions) (sqlparser.Statement, string, error) {
	statement, end, err := parseWithinLimits(ctx, query, allowsMore, options)
	_, isSyntaxError := vterrors.AsSyntaxError(err)
	isSyntaxError = isSyntaxError || isSetPassword(statement, query[:end], options)
	if !isSyntaxError && (err != nil || !canHaveTemporalLiteral(query[:end]) && !hasMarkedClause(statement, query[:end], options)) {
		return statement, query[:end], err
	}
	if !isSyntaxError {
		if extended, text, err := parseMarked(ctx, query, allowsMore, options); err == nil {
			return extended, text, nil
		}
		return statement, query[:end], nil
	}
	editor := newTokenEditor(replaceSynonyms(query, options), options)
	for _, convert := range []func() restoreFunc{
		editor.convertMaintenance, editor.convertFunction, editor.convertProcedure, editor.convertTableCondition, editor.convertPasswordChange,
	} {
		if restore := convert(); restore != nil {
			return parseConverted(ctx, editor, restore, allowsMore, options)
		}
	}
	if editor.convertViewAlteration() {
		tree, text, err := parseMarked(ctx, editor.String(), allowsMore, options)
		if definition, isDefinition := tree.(*sqlparser.DDL); isDefinition {
			definition.IfExists = true
		}
		return tree, text, err
	}
	return parseMarked(ctx, editor.text, allowsMore, options)
}

// restoreFunc corrects the tree of a statement that was edited into another kind.
type restoreFunc func(sqlparser.Statement)

// parseConverted parses the edited text of editor, and returns its original text. Both have the same semicolons.
func parseConverted(
	ctx context.Context, editor *tokenEditor, restore restoreFunc, allowsMore bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, error) {
	tree, text, err := parseMarked(ctx, editor.String(), allowsMore, options)
	if err != nil {
		return nil, "", err
	}
	restore(tree)
	remainder := skipSemicolons(editor.text, strings.Count(maskQuotations(sql.RemoveSpaceAndDelimiter(text, ';'), options), ";")+1, options)
	return tree, strings.TrimSuffix(editor.text, remainder), nil
}

func parseMarked(ctx context.Context, query string, allowsMore bool, options sqlparser.ParserOptions) (_ sqlparser.Statement, _ string, err error) {
	enclosed := padSharedLocks(encloseColumnExpressions(query, options), options)
	for attempt, text := range []string{enclosed, quoteNames(enclosed, options)} {
		extended, extendedEnd, extendedErr := parseWithinLimits(ctx, substituteSyntax(text, options), allowsMore, options)
		if extendedErr == nil {
			return typing.RewriteSyntax(extended, func(node any) any { return restoreNode(node, text) }), text[:extendedEnd], nil
		} else if attempt == 0 {
			err = cmp.Or(findRefusal(maskQuotations(query, options)), extendedErr)
		}
	}
	return nil, "", err
}

// restoreNode replaces the markers that have an equivalent in vitess's tree. text is the statement without them.
func restoreNode(node any, text string) any {
	switch node := node.(type) {
	case *sqlparser.AliasedExpr:
		if markerPattern.MatchString(node.InputExpression) {
			node.InputExpression = strings.TrimSpace(text[node.StartParsePos:node.EndParsePos])
		}
	case *sqlparser.Lock:
		restoreSharedLock(node)
		restoreLockTimeout(node)
	case *sqlparser.IntervalExpr:
		node.Unit = strings.Replace(node.Unit, unitMarker, "_", 1)
	case *sqlparser.FuncExpr:
		if node.Name.EqualString("name_const") {
			removeTemporalCasts(node.Exprs)
		}
	case *sqlparser.ComparisonExpr:
		return restoreSoundsLike(node)
	case *sqlparser.UnaryExpr:
		return restoreTemporalLiteral(node)
	}
	return restoreClause(node)
}

// refusals names the features that vitess reports as syntax errors.
var refusals = []struct {
	pattern              *regexp.Regexp
	feature, alternative string
}{
	{regexp.MustCompile(`(?i)^\s*alter\s+(function|procedure)\b`), "altering a function or procedure", "drop it and create it again"},
	{regexp.MustCompile(`(?is)\bselect\b.*@\w+\s*:=`), "an assignment with := inside a query", "use a window function, or SELECT ... INTO"},
	{regexp.MustCompile(`(?i)\bdefault\s*\(\s*[\w']+\s*\)\s*[-+*/]`), "DEFAULT in an expression", "write its value"},
	{regexp.MustCompile(`(?i)\bpassword\s+expire\b`), "a limit on an account's passwords", "omit it"},
	{regexp.MustCompile(`(?i)\bgroup\s+by\s[^;]*\b(asc|desc)\b`), "ASC or DESC in GROUP BY", "use ORDER BY"},
	{
		regexp.MustCompile(`(?i)\bfor\s+each\s+row\s+((follows|precedes)\s+\S+\s+)?((if|case|loop|while|repeat|signal|select)\b|\w+\s*:)`),
		"this body of a trigger without BEGIN ... END around it", "add those, without a label",
	},
}

// findRefusal returns nil unless masked, which has a syntax error, uses one of refusals.
func findRefusal(masked string) error {
	divided := orderPattern.ReplaceAllString(masked, ";") // so that a pattern can stop there
	for _, refusal := range refusals {
		if refusal.pattern.MatchString(divided) {
			return NewUnsupportedError(refusal.feature, refusal.alternative)
		}
	}
	if hasClauseOutsideParentheses(masked) {
		return NewUnsupportedError("WITH, ORDER BY or LIMIT outside the parentheses of a whole query", "write SELECT * FROM (query) AS name")
	}
	return nil
}

// substituteSyntax returns text of the length of query that has the same meaning to Parse, and that vitess accepts.
func substituteSyntax(query string, options sqlparser.ParserOptions) string {
	query = markTokens(query, options)
	masked, substituted := maskQuotations(query, options), []byte(query)
	substitute := func(pattern *regexp.Regexp, getReplacement func(original string) string) {
		for _, match := range pattern.FindAllStringSubmatchIndex(masked, -1) {
			start, end := match[2], match[3]
			copy(substituted[start:], fmt.Sprintf("%*s", end-start, getReplacement(query[start:end])))
		}
	}
	substitute(quantifierPattern, func(quantifier string) string {
		if strings.EqualFold(quantifier, "all") {
			return AllMarker
		}
		return AnyMarker
	})
	substitute(rollupPattern, func(string) string { return "," + RollupMarker + "NULL" })
	substitute(temporalPattern, func(name string) string { return temporalMarkers[strings.ToLower(name)] })
	for _, offset := range listOuterParentheses(masked) {
		substituted[offset] = ' '
	}
	for _, clause := range markedClauses {
		substitute(clause.pattern, func(string) string { return clause.replacement })
	}
	substituteSharedLocks(substituted, masked)
	substituteLockTimeouts(substituted, masked)
	substitute(definerPattern, func(string) string { return "" }) // it is the default
	masked = extractionPattern.ReplaceAllStringFunc(masked, func(call string) string { return strings.Repeat(" ", len(call)) })
	substitute(unitPattern, func(unit string) string { return strings.Replace(unit, "_", unitMarker, 1) })
	return string(substituted)
}

// CutMarker splits marked into its leading unary operators and their operand.
func CutMarker(marked sqlparser.Expr) (marker string, operand sqlparser.Expr) {
	for {
		operation, isUnary := marked.(*sqlparser.UnaryExpr)
		if !isUnary {
			return marker, marked
		}
		marker, marked = marker+operation.Operator, operation.Expr
	}
}

var (
	tableDefinitionPattern = regexp.MustCompile(`(?i)^\s*(create|alter)\s+table\b`)
	// A match of columnExpressionPattern ends in the opening parenthesis, unless it is the start of a query.
	columnExpressionPattern = regexp.MustCompile(`(?i)\b(?:(?:as|default)\s*\((?:[\s(]*(?:select|with)\b)?|select\b)`)
)

// encloseColumnExpressions doubles the parentheses of each generated column and default of a table's definition. Inside
// one pair, vitess accepts no comparison or logical operator.
func encloseColumnExpressions(query string, options sqlparser.ParserOptions) string {
	masked := maskQuotations(query, options)
	if !tableDefinitionPattern.MatchString(masked) {
		return query
	}
	var enclosed strings.Builder
	end := 0
	for {
		match := columnExpressionPattern.FindStringIndex(masked[end:])
		if match == nil || masked[end+match[1]-1] != '(' {
			break
		}
		opening := end + match[1] - 1
		closing, isFound := findClosingParenthesis(masked, opening)
		if !isFound {
			break
		}
		enclosed.WriteString(query[end:opening] + "(" + query[opening:closing] + ")")
		end = closing
	}
	return enclosed.String() + query[end:]
}

// The first group of each of these patterns is a name that vitess reserves and MySQL does not.
var namePatterns = []*regexp.Regexp{
	regexp.MustCompile(`(?i)^\s*(?:(?:(?:show\s+)?create|drop|alter)\s+(?:database|schema)(?:\s+if(?:\s+not)?\s+exists)?|use)\s+(\w+)`),
	regexp.MustCompile(`(?i)\b(copy|encrypted|exclusive|inplace|next|off|plan|shared|transactional|yes)\b`),
	regexp.MustCompile(`(?i)\b(format|now|std|stddev|substr|substring|variance|vector)\b(\s*\()?`),
}

// quoteNames returns query with backticks around the names that vitess can have taken for keywords. It is for a query
// that has failed to parse, because some of those words are keywords elsewhere.
func quoteNames(query string, options sqlparser.ParserOptions) string {
	for _, pattern := range namePatterns {
		var quoted strings.Builder
		end := 0
		for _, match := range pattern.FindAllStringSubmatchIndex(maskQuotations(query, options), -1) {
			if isCall := match[1] > match[3]; !isCall {
				quoted.WriteString(query[end:match[2]] + "`" + query[match[2]:match[3]] + "`")
				end = match[3]
			}
		}
		query = quoted.String() + query[end:]
	}
	return query
}
