package typing

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// injectDecodedChar replaces the syntax of CHAR(... USING name). go-mysql-server's loses the character set when an argument is rewritten.
func injectDecodedChar(syntax *sqlparser.CharExpr) sqlparser.Expr {
	var arguments []sqlparser.Expr
	for _, listed := range syntax.Exprs {
		argument, isExpression := listed.(*sqlparser.AliasedExpr)
		if !isExpression || syntax.Type == "" || strings.EqualFold(syntax.Type, "binary") {
			return syntax
		}
		arguments = append(arguments, argument.Expr)
	}
	return InjectCall("char using "+syntax.Type, func(ctx *sql.Context, codes ...sql.Expression) (sql.Expression, error) {
		collation, err := sql.ParseCollation(syntax.Type, "", !isInStatement(ctx)) // a stored expression keeps its results
		if err != nil {
			return nil, err
		} else if collation.CharacterSet().Encoder() == nil {
			return nil, mysql.NewSQLError(mysql.ERNotSupportedYet, "42000", "CHAR with the character set %s is not supported; use utf8mb4", syntax.Type)
		}
		return (&decodedChar{collation: collation}).WithChildren(ctx, codes...)
	}, arguments...)
}

// decodedChar is the text that the bytes of a binary CHAR() encode, or NULL if they encode none.
type decodedChar struct {
	sql.FunctionExpression
	collation sql.CollationID
}

func (d *decodedChar) Type(*sql.Context) sql.Type { return types.CreateLongText(d.collation) }

func (d *decodedChar) String() string {
	return strings.TrimSuffix(d.FunctionExpression.String(), ")") + " using " + d.collation.CharacterSet().Name() + ")"
}

func (d *decodedChar) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := function.NewChar(ctx, children...)
	return &decodedChar{call.(sql.FunctionExpression), d.collation}, err
}

func (d *decodedChar) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	characterSet := d.collation.CharacterSet()
	encoder := characterSet.Encoder()
	space, _ := encoder.Encode([]byte{' '}) // it has the length of the shortest character
	var padded []byte
	for _, code := range d.Children() {
		call, _ := function.NewChar(ctx, code) // it cannot fail
		evaluated, err := call.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		encoded, _ := evaluated.([]byte)
		padded = append(append(padded, make([]byte, (len(space)-len(encoded)%len(space))%len(space))...), encoded...)
	}
	if decoded, isValid := encoder.Decode(padded); isValid && utf8.Valid(decoded) {
		return string(decoded), nil
	}
	ctx.Warn(mysql.ERInvalidCharacterString, "Invalid %s character string", characterSet.Name())
	return nil, nil
}
