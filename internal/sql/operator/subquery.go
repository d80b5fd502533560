package operator

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// IsolatedQuery is the root of a subquery's plan. It copies the columns of the outer row into OuterValues, and then runs
// its child like a statement of its own. go-mysql-server would prefix every row below it with the outer row, and several
// of its nodes miscount that prefix.
type IsolatedQuery struct {
	plan.UnaryNode
	// Columns are the references to the outer row whose values Values hold.
	Columns []sql.Expression
	Values  []*OuterValue
	// IsSealed hides the child from the analyzer.
	IsSealed *bool
}

// OuterValue is a column of an enclosing query's current row.
type OuterValue struct {
	sql.Expression // the reference, for its name and type
	value          any
}

// AddColumn returns the OuterValue that replaces a reference below q.
func (q *IsolatedQuery) AddColumn(reference sql.Expression) sql.Expression {
	added := &OuterValue{Expression: reference}
	q.Columns, q.Values = append(q.Columns, reference), append(q.Values, added)
	return added
}

func (v *OuterValue) Eval(*sql.Context, sql.Row) (any, error) { return v.value, nil }

func (v *OuterValue) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return v, nil
}

// CollationCoercibility implements sql.CollationCoercible.
func (v *OuterValue) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, v.Expression)
}

func (q *IsolatedQuery) String() string                { return q.Child.String() }
func (q *IsolatedQuery) IsReadOnly() bool              { return q.Child.IsReadOnly() }
func (q *IsolatedQuery) Opaque() bool                  { return true }
func (q *IsolatedQuery) Expressions() []sql.Expression { return q.Columns }

func (q *IsolatedQuery) Children() []sql.Node {
	if *q.IsSealed {
		return nil
	}
	return []sql.Node{q.Child}
}

func (q *IsolatedQuery) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	copied := *q
	if len(children) > 0 {
		copied.Child = children[0]
	}
	return &copied, nil
}

func (q *IsolatedQuery) WithExpressions(_ *sql.Context, columns ...sql.Expression) (sql.Node, error) {
	copied := *q
	copied.Columns = columns
	return &copied, nil
}

func buildIsolatedQuery(ctx *sql.Context, builder sql.NodeExecBuilder, query *IsolatedQuery, outerRow sql.Row) (_ sql.RowIter, err error) {
	for i, column := range query.Columns {
		if query.Values[i].value, err = column.Eval(ctx, outerRow); err != nil {
			return nil, err
		}
	}
	transform.InspectWithOpaque(ctx, query.Child, func(ctx *sql.Context, node sql.Node) bool {
		if lookup, ok := node.(*plan.HashLookup); ok { // it can hold the rows for the last outer row
			lookup.Dispose(ctx)
		}
		return true
	})
	rows, err := builder.Build(ctx, query.Child, nil)
	return prefixedRows{rows, len(outerRow)}, err
}

// prefixedRows leaves room for the outer row, which plan.Subquery skips.
type prefixedRows struct {
	sql.RowIter
	prefixLength int
}

func (p prefixedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := p.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	return append(make(sql.Row, p.prefixLength, p.prefixLength+len(row)), row...), nil
}
