package backend

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	gmsexpression "github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/typing"
)

// declaredExpression is the plan of a CHECK, generated column or default together with its syntax. The text of a plan
// can lack parentheses and arguments.
type declaredExpression struct {
	sql.Expression
	source expression.Source
}

// RecordSource returns syntax with the meaning of declared, from whose plan the catalog gets the text of declared.
func RecordSource(declared sqlparser.Expr) sqlparser.Expr {
	return typing.InjectSyntax(&declaredExpression{source: expression.NewSource(declared)}, declared)
}

// IsDeclaredExpression reports whether candidate is the plan of a result of RecordSource.
func IsDeclaredExpression(candidate sql.Expression) bool {
	_, isDeclared := candidate.(*declaredExpression)
	return isDeclared
}

func (d *declaredExpression) WithResolvedChildren(_ context.Context, children []any) (any, error) {
	return &declaredExpression{children[0].(sql.Expression), d.source}, nil
}

func (d *declaredExpression) String() string {
	text, _ := expression.FormatSource(d.source, "")
	return text
}

func (d *declaredExpression) Children() []sql.Expression { return []sql.Expression{d.Expression} }

func (d *declaredExpression) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &declaredExpression{children[0], d.source}, nil
}

// shownExpression is the text of a stored expression, for SHOW, information_schema and CREATE TABLE ... SELECT.
// It is never evaluated.
type shownExpression struct {
	sql.Expression
	text string
}

func newShownExpression(text string) sql.Expression {
	return &shownExpression{gmsexpression.NewLiteral(nil, types.Null), text}
}

// newShownDefault returns a default or generated value that is not planned, and so keeps text.
func newShownDefault(text string) *sql.ColumnDefaultValue {
	return &sql.ColumnDefaultValue{Expr: newShownExpression(text), OutType: types.LongText, ReturnNil: true, Parenthesized: true}
}

func (s *shownExpression) String() string { return s.text }

func (s *shownExpression) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return s, nil
}
