package planner

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/typing"
)

const defaultEscape = `\`

// protectPatterns keeps the rule that turns LIKE into an equality or a range from the cases that it gets wrong:
// an operand that is collated or not text, and a pattern with an escape, which it would take for a character.
func protectPatterns(simplify analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		protected, protectedIdentity, err := declareEscapes(ctx, root)
		if err != nil {
			return nil, protectedIdentity, err
		}
		simplified, identity, err := simplify(ctx, a, protected, scope, selector, flags)
		return simplified, identity && protectedIdentity, err
	}
}

// declareEscapes changes only the nodes that the rule does: an aggregate is matched by its text.
func declareEscapes(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node.(type) {
		case *plan.Filter, *plan.JoinNode:
			return transform.OneNodeExpressions(ctx, node, declareEscape)
		default:
			return node, transform.SameTree, nil
		}
	})
}

// declareEscape adds the ESCAPE clause, with which a LIKE is left as it is.
func declareEscape(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch candidate := candidate.(type) {
	case *plan.Subquery:
		query, identity, err := declareEscapes(ctx, candidate.Query)
		if err != nil || identity == transform.NewTree {
			return candidate.WithQuery(query), identity, err
		}
	case *expression.Like:
		literal, isLiteral := candidate.RightChild.(*expression.Literal)
		if !isLiteral || candidate.Escape != nil {
			break
		}
		pattern, _ := literal.Value().(string)
		operandType := typing.GetCollatedType(ctx, candidate.LeftChild)
		escaped := expression.NewLike(candidate.LeftChild, literal, expression.NewLiteral(defaultEscape, types.LongText))
		if column, isColumn := candidate.LeftChild.(*expression.GetField); isColumn && typing.IsCollated(operandType) {
			return expression.JoinAnd(append(listPrefixBounds(ctx, column, pattern), escaped)...), transform.NewTree, nil
		} else if strings.Contains(pattern, defaultEscape) || !types.IsText(operandType) || typing.IsCollated(operandType) {
			return escaped, transform.NewTree, nil
		}
	}
	return candidate, transform.SameTree, nil
}

// listPrefixBounds returns conditions, which an index can serve, that every collated text matching pattern
// satisfies. The literal prefix itself is no lower bound: PAD SPACE sorts "a\t" below "a".
func listPrefixBounds(ctx *sql.Context, column *expression.GetField, pattern string) (bounds []sql.Expression) {
	prefix := pattern[:strings.IndexAny(pattern+"%", "%_"+defaultEscape)]
	last, length := utf8.DecodeLastRuneInString(prefix)
	if length == 0 {
		return nil
	}
	newBound := func(character rune) sql.Expression {
		return expression.NewLiteral(prefix[:len(prefix)-length]+string(character), column.Type(ctx))
	}
	below, above := findNeighbors(column.Type(ctx).(sql.StringType).Collation().Sorter(), last)
	if below != last {
		bounds = append(bounds, typing.CollateComparison(ctx, expression.NewGreaterThan(column, newBound(below))))
	}
	if above != last {
		bounds = append(bounds, typing.CollateComparison(ctx, expression.NewLessThan(column, newBound(above))))
	}
	return bounds
}

// findNeighbors returns the nearby runes whose weights are closest to that of character, or character for a
// side that has none.
func findNeighbors(getWeight sql.CollationSorter, character rune) (below, above rune) {
	const searchRadius = 32 // spans an alphabet
	below, above = character, character
	weight := getWeight(character)
	for candidate := max(0, character-searchRadius); candidate <= character+searchRadius && utf8.ValidRune(candidate); candidate++ {
		if next := getWeight(candidate); next < weight && (below == character || next > getWeight(below)) {
			below = candidate
		} else if next > weight && (above == character || next < getWeight(above)) {
			above = candidate
		}
	}
	return below, above
}
