package typing

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/value"
)

type connectionCollationKey struct{}

// getConnectionCollation returns the collation of text that takes none from its operands.
func getConnectionCollation(ctx *sql.Context) value.Collation {
	id, isReplaced := ctx.Value(connectionCollationKey{}).(sql.CollationID)
	if !isReplaced {
		id = ctx.GetCollation()
	}
	return getNamedCollation(ctx, id)
}

func withConnectionCollation(ctx *sql.Context, id sql.CollationID) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, connectionCollationKey{}, id))
}

// InjectConnectionCollation returns the syntax of operand, a string literal or a call, as on a connection with the collation id.
func InjectConnectionCollation(operand sqlparser.Expr, id sql.CollationID) sqlparser.Expr {
	_, isLiteral := operand.(*sqlparser.SQLVal)
	return InjectCall("in "+id.Name(), func(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
		built := operands[0]
		if literal, isConstant := built.(*expression.Literal); isLiteral && isConstant {
			return expression.NewLiteral(literal.Value(), types.CreateLongText(id)), nil
		} else if !types.IsTextOnly(built.Type(ctx)) || id == sql.Collation_binary {
			return built, nil
		}
		actual, _ := deriveCollation(ctx, built)
		if expected, _ := deriveCollation(withConnectionCollation(ctx, id), built); actual != expected {
			return &connectionText{Conversion{built, expected.GetTextType()}, id}, nil
		}
		return built, nil
	}, operand)
}

// connectionText is a call whose result has the collation that it would have on a connection with the collation id.
type connectionText struct {
	Conversion
	id sql.CollationID
}

func (c *connectionText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &connectionText{Conversion{children[0], c.Target}, c.id}, nil
}

// CollationCoercibility implements sql.CollationCoercible, for LIKE.
func (c *connectionText) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := deriveCollation(ctx, c)
	return collation.CollationID, coercibility
}

// GetViewCollation returns the collation of a view's creator if candidate is a call that has it in place of the connection's.
func GetViewCollation(candidate sql.Expression) (_ sql.CollationID, isFound bool) {
	if text, isText := candidate.(*connectionText); isText {
		return text.id, true
	}
	return sql.Collation_Unspecified, false
}

// isConnectionCollation reports whether id is the connection's collation, or stands for it in one of operands.
func isConnectionCollation(ctx *sql.Context, id sql.CollationID, operands []sql.Expression) bool {
	return id == ctx.GetCollation() || transform.InspectExpr(ctx, expression.Tuple(operands), func(_ *sql.Context, part sql.Expression) bool {
		own, isFound := GetViewCollation(part)
		return isFound && own == id
	})
}
