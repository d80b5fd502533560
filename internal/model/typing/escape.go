package typing

import (
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"
)

// alignEscape prepares the ESCAPE clause of match, which is not among its children and so cannot read a row. It
// returns nil if match needs no change.
func alignEscape(ctx *sql.Context, match *expression.Like) (sql.Expression, error) {
	switch escape := match.Escape.(type) {
	case nil, *escapeCharacter:
		return nil, nil
	case *expression.Literal:
		if text, isText := escape.Value().(string); isText && text != "" {
			return nil, nil
		}
	}
	if transform.InspectExpr(ctx, match.Escape, func(_ *sql.Context, node sql.Expression) bool {
		_, isColumn := node.(*expression.GetField)
		return isColumn
	}) {
		return nil, mysql.NewSQLError(mysql.ERWrongArguments, "", "Incorrect arguments to ESCAPE: it must be a constant")
	}
	escape, _, err := transform.Expr(ctx, match.Escape, Align)
	if err != nil {
		return nil, err
	}
	return expression.NewLike(match.LeftChild, match.RightChild, &escapeCharacter{CoerceToText(ctx, escape)}), nil
}

// escapeCharacter replaces an empty ESCAPE, which means none and on which go-mysql-server panics, by a noncharacter.
type escapeCharacter struct{ sql.Expression }

func (e *escapeCharacter) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	escape, err := e.Expression.Eval(ctx, row)
	if binary, isBinary := escape.([]byte); escape == "" || isBinary && len(binary) == 0 {
		return string(utf8.MaxRune), err
	}
	return escape, err
}
