package planner

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// protectPattern keeps a LIKE from becoming an equality or a range where the analyzer gets that wrong: for an operand
// that is collated or not text, and for a pattern with an escape, which it would take for a character. It adds the
// ESCAPE clause, with which a LIKE is left as it is, and returns nil if match needs no change.
func protectPattern(ctx *sql.Context, match *expression.Like) sql.Expression {
	literal, isLiteral := match.RightChild.(*expression.Literal)
	if !isLiteral || match.Escape != nil {
		return nil
	}
	pattern, _ := literal.Value().(string)
	operandType := typing.GetCollatedType(ctx, match.LeftChild)
	escaped := expression.NewLike(match.LeftChild, literal, expression.NewLiteral(typing.DefaultEscape, types.LongText))
	if column, isColumn := match.LeftChild.(*expression.GetField); isColumn && typing.IsCollated(operandType) {
		return expression.JoinAnd(append(listPrefixBounds(ctx, column, pattern), escaped)...)
	} else if strings.Contains(pattern, typing.DefaultEscape) || !types.IsText(operandType) || typing.IsCollated(operandType) ||
		transform.InspectExpr(ctx, match.LeftChild, isRandomCall) { // a range would evaluate it twice
		return escaped
	}
	return nil
}

// listPrefixBounds returns conditions, which an index can serve, that every collated text matching pattern
// satisfies. The literal prefix itself is no lower bound: PAD SPACE sorts "a\t" below "a".
func listPrefixBounds(ctx *sql.Context, column *expression.GetField, pattern string) (bounds []sql.Expression) {
	prefix := pattern[:strings.IndexAny(pattern+"%", "%_"+typing.DefaultEscape)]
	collation := value.GetCollation(column.Type(ctx))
	if end := strings.IndexFunc(prefix, collation.MayContract); end >= 0 {
		prefix = prefix[:end]
	}
	prefix = strings.TrimRightFunc(prefix, func(character rune) bool { return collation.EncodePrimaryWeights(character) == "" })
	last, length := utf8.DecodeLastRuneInString(prefix)
	if length == 0 {
		return nil
	}
	newBound := func(character rune) sql.Expression {
		return expression.NewLiteral(prefix[:len(prefix)-length]+string(character), column.Type(ctx))
	}
	below, above := findNeighbors(collation, last)
	if below != last {
		bounds = append(bounds, typing.CollateComparison(ctx, expression.NewGreaterThan(column, newBound(below))))
	}
	if above != last {
		bounds = append(bounds, typing.CollateComparison(ctx, expression.NewLessThan(column, newBound(above))))
	}
	return bounds
}

// findNeighbors returns the nearby runes that sort closest to character whatever follows it, or character for a side that has none.
func findNeighbors(collation value.Collation, character rune) (below, above rune) {
	const searchRadius = 32 // spans an alphabet
	below, above = character, character
	key := collation.EncodePrimaryWeights(character)
	for candidate := max(0, character-searchRadius); candidate <= character+searchRadius && utf8.ValidRune(candidate); candidate++ {
		switch next := collation.EncodePrimaryWeights(candidate); {
		case strings.HasPrefix(next, key), strings.HasPrefix(key, next):
		case next < key && (below == character || next > collation.EncodePrimaryWeights(below)):
			below = candidate
		case next > key && (above == character || next < collation.EncodePrimaryWeights(above)):
			above = candidate
		}
	}
	return below, above
}
