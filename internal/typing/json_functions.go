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

// boundedDocument is a call, such as JSON_ARRAY, that can multiply the size of a document.
type boundedDocument struct{ sql.FunctionExpression }

func newBoundedDocument(ctx *sql.Context, call sql.Expression) sql.Expression {
	if aligned := alignCall(ctx, call.(sql.FunctionExpression)); aligned != nil {
		call = aligned
	}
	return &boundedDocument{call.(sql.FunctionExpression)}
}

func (d *boundedDocument) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, d.FunctionExpression, children, newBoundedDocument)
}

func (d *boundedDocument) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	built, err := d.FunctionExpression.Eval(ctx, row)
	if subtractLength(maxBuiltValueLength, built) < 0 {
		return nil, ErrValueTooLong
	}
	return built, err
}

// subtractLength returns budget less a lower bound of the length of node's text. It stops below zero.
func subtractLength(budget int, node any) int {
	if budget < 0 {
		return budget
	}
	switch node := node.(type) {
	case types.JSONDocument:
		return subtractLength(budget, node.Val)
	case string:
		budget -= len(node)
	case []any:
		for _, element := range node {
			budget = subtractLength(budget, element)
		}
	case map[string]any:
		for name, member := range node {
			budget = subtractLength(budget-len(name), member)
		}
	}
	return budget - len(", ")
}
