package operator

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// MaterializedQuery runs its child to the end once, and returns those rows at each later execution. A plan that holds it
// serves one statement.
type MaterializedQuery struct {
	plan.UnaryNode
	// Result is shared by the copies that the analyzer has made of the query.
	Result *MaterializedResult
}

// MaterializedResult holds the rows of a MaterializedQuery. Its zero value has not been computed.
type MaterializedResult struct {
	rows       []sql.Row
	isComputed bool
	charge     CacheCharge
}

func (q *MaterializedQuery) String() string   { return q.Child.String() }
func (q *MaterializedQuery) IsReadOnly() bool { return q.Child.IsReadOnly() }

func (q *MaterializedQuery) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &MaterializedQuery{plan.UnaryNode{Child: children[0]}, q.Result}, nil
}

func buildMaterializedQuery(ctx *sql.Context, builder sql.NodeExecBuilder, query *MaterializedQuery, outerRow sql.Row) (sql.RowIter, error) {
	result := query.Result
	if !result.isComputed {
		input, err := builder.Build(ctx, query.Child, outerRow)
		if err != nil {
			return nil, err
		} else if result.rows, err = sql.RowIterToRows(ctx, cachedRows{input, &result.charge}); err != nil {
			return nil, err
		}
		result.isComputed = true
	}
	return sql.RowsToRowIter(result.rows...), nil
}
