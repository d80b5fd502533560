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
		}
		return replaceConnectionCollation(ctx, built, id), nil
	}, operand)
}

// replaceConnectionCollation returns call as on a connection with the collation id.
func replaceConnectionCollation(ctx *sql.Context, call sql.Expression, id sql.CollationID) sql.Expression {
	if !types.IsTextOnly(call.Type(ctx)) || id == sql.Collation_binary {
		return call
	}
	actual, _ := deriveCollation(ctx, call)
	if expected, _ := deriveCollation(withConnectionCollation(ctx, id), call); actual != expected {
		return &connectionText{Conversion{call, expected.GetTextType()}, id}
	}
	return call
}

// StoredCollation is that of the literals in a CHECK, generated column or default. As in MySQL, no connection's applies there.
const StoredCollation = sql.Collation_utf8mb4_0900_ai_ci

// ApplyStoredCollation gives the default declared, which a statement has built and not aligned, StoredCollation in place of the connection's.
func ApplyStoredCollation(ctx *sql.Context, declared *sql.ColumnDefaultValue) (sql.Expression, transform.TreeIdentity, error) {
	if declared == nil || declared.IsLiteral() || ctx.GetCollation() == StoredCollation {
		return declared, transform.SameTree, nil
	}
	return transform.Expr(ctx, declared, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		switch typed := part.(type) {
		case *expression.Literal:
			if text, isText := typed.Typ.(sql.StringType); isText && types.IsTextOnly(text) && text.Collation() == ctx.GetCollation() {
				part = expression.NewLiteral(typed.Value(), types.CreateLongText(StoredCollation))
			}
		case sql.FunctionExpression, *expression.Convert, *cast:
			part = replaceConnectionCollation(ctx, part, StoredCollation)
		}
		return part, transform.NewTree, nil
	})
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
