package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// jsonSortKey is the AppendJSONKey of its operand, which filters, joins and sorts all compare alike.
type jsonSortKey struct{ sql.Expression }

// ComparesAsJSON reports whether values of two types are compared as JSON values.
func ComparesAsJSON(left, right sql.Type) bool {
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
	return AppendJSONKey(ctx, nil, operand)
}
