package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// jsonScalar converts the result of JSON_VALUE. go-mysql-server converts its JSON text, so that a string keeps
// its quotes and null is not NULL.
type jsonScalar struct {
	sql.Expression
	target sql.Type
}

func (s *jsonScalar) Type(*sql.Context) sql.Type   { return s.target }
func (s *jsonScalar) IsNullable(*sql.Context) bool { return true }
func (s *jsonScalar) Children() []sql.Expression   { return []sql.Expression{s.Expression} }

func (s *jsonScalar) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &jsonScalar{children[0], s.target}, nil
}

func (s *jsonScalar) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	found, err := s.Expression.Eval(ctx, row)
	if err != nil || found == nil {
		return nil, err
	}
	scalar, err := found.(sql.JSONWrapper).ToInterface(ctx)
	if err != nil || scalar == nil {
		return nil, err
	}
	if _, isString := scalar.(string); isString || types.IsNumber(s.target) {
		found = scalar
	}
	converted, _, err := s.target.Convert(ctx, found)
	return converted, err
}
