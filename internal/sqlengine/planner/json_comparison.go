package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sqlengine/operator"
	"meshdb/internal/value"
)

// jsonSortKey is the operator.AppendJSONKey of its operand, which filters, joins and sorts all compare alike.
type jsonSortKey struct{ sql.Expression }

// comparesAsJSON reports whether values of two types are compared as JSON values.
func comparesAsJSON(left, right sql.Type) bool {
	isScalar := func(other sql.Type) bool { return types.IsJSON(other) || types.IsNumber(other) || types.IsText(other) }
	return types.IsJSON(left) && isScalar(right) || types.IsJSON(right) && isScalar(left)
}

func (k *jsonSortKey) Type(*sql.Context) sql.Type { return types.LongBlob }
func (k *jsonSortKey) Children() []sql.Expression { return []sql.Expression{k.Expression} }

func (k *jsonSortKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &jsonSortKey{children[0]}, nil
}

func (k *jsonSortKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := k.Expression.Eval(ctx, row)
	if err != nil || operand == nil {
		return nil, err
	}
	return operator.AppendJSONKey(ctx, nil, operand)
}

// alignWindowOrder returns nil unless the window of call is ordered by JSON.
func alignWindowOrder(ctx *sql.Context, call sql.WindowAdaptableExpression) (aligned sql.Expression) {
	if call.Window() == nil {
		return nil
	}
	window := *call.Window()
	window.OrderBy = slices.Clone(window.OrderBy)
	for i, key := range window.OrderBy {
		if types.IsJSON(key.Expr.Type(ctx)) {
			window.OrderBy[i].Expr = &jsonSortKey{key.Expr}
			aligned = call.WithWindow(ctx, &window)
		}
	}
	return aligned
}

// numberMask replaces each number of a document by its sort key, for JSON_CONTAINS and JSON_OVERLAPS, which
// compare strings exactly but fail on any number that is not a float64.
type numberMask struct{ sql.Expression }

func (m *numberMask) Children() []sql.Expression { return []sql.Expression{m.Expression} }

func (m *numberMask) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &numberMask{children[0]}, nil
}

func (m *numberMask) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := m.Expression.Eval(ctx, row)
	if text, isText := value.GetStringBytes(operand); isText {
		if parsed, parseErr := value.ParseJSON(text); parseErr == nil { // the function has MySQL's error for other text
			operand = parsed
		}
	}
	wrapper, isDocument := operand.(sql.JSONWrapper)
	if err != nil || !isDocument {
		return operand, err
	}
	document, err := wrapper.ToInterface(ctx)
	return types.JSONDocument{Val: maskNumbers(ctx, document)}, err
}

func maskNumbers(ctx *sql.Context, node any) any {
	switch node := node.(type) {
	case nil, bool, string:
		return node
	case types.JsonArray:
		masked := make(types.JsonArray, len(node))
		for i, element := range node {
			masked[i] = maskNumbers(ctx, element)
		}
		return masked
	case types.JsonObject:
		masked := make(types.JsonObject, len(node))
		for name, member := range node {
			masked[name] = maskNumbers(ctx, member)
		}
		return masked
	default:
		const invalidUTF8 = 0xff                                         // so that no JSON string equals the key
		key, _ := operator.AppendJSONKey(ctx, []byte{invalidUTF8}, node) // fails only on a document
		return string(key)
	}
}
