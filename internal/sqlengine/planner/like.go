package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const defaultEscape = `\`

// protectPatterns keeps the rule that turns LIKE into an equality or a range from the cases that it gets wrong:
// an operand that is not text, and a pattern with an escape, which it would take for a character.
func protectPatterns(simplify analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		protected, protectedIdentity, err := transform.NodeExprsWithOpaque(ctx, root, declareEscape)
		if err != nil {
			return nil, protectedIdentity, err
		}
		simplified, identity, err := simplify(ctx, a, protected, scope, selector, flags)
		return simplified, identity && protectedIdentity, err
	}
}

// declareEscape adds the ESCAPE clause, with which a LIKE is left as it is.
func declareEscape(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch candidate := candidate.(type) {
	case *plan.Subquery:
		query, identity, err := transform.NodeExprsWithOpaque(ctx, candidate.Query, declareEscape)
		if err != nil || identity == transform.NewTree {
			return candidate.WithQuery(query), identity, err
		}
	case *expression.Like:
		literal, isLiteral := candidate.RightChild.(*expression.Literal)
		if !isLiteral || candidate.Escape != nil {
			break
		}
		if pattern, _ := literal.Value().(string); strings.Contains(pattern, defaultEscape) || !types.IsText(candidate.LeftChild.Type(ctx)) {
			return expression.NewLike(candidate.LeftChild, literal, expression.NewLiteral(defaultEscape, types.LongText)), transform.NewTree, nil
		}
	}
	return candidate, transform.SameTree, nil
}
