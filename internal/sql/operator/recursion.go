package operator

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
)

// recursion is go-mysql-server's iterator of a recursive query, with the state that its iterations share.
type recursion struct {
	sql.RowIter
	// hashedNodes has the keys that it has added to MemoryBudget.recursionTables.
	hashedNodes []*plan.HashLookup
	keyMemory   *reservation // nil unless it removes duplicates
}

func buildRecursion(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.RecursiveCte, outerRow sql.Row) (_ sql.RowIter, err error) {
	if getBudget(ctx).delegatedNode == node {
		return buildRetainingNode(ctx, builder, node, outerRow)
	}
	created, delegated, columns := new(recursion), sql.Node(node), node.Schema(ctx)
	// The library compares the rows of a UNION without their collations. A Filter could move into a scan.
	if node.Union().Distinct && slices.ContainsFunc(columns, func(column *sql.Column) bool { return typing.IsCollated(column.Type) }) {
		distinct := newDistinctIterator(ctx, nil, columns, nil).(*filteredIterator)
		isFirst := &rowTest{expression.NewTrue(), distinct.isKept}
		if delegated, err = node.WithChildren(ctx, plan.NewHaving(isFirst, node.Left()), plan.NewHaving(isFirst, node.Right())); err != nil {
			return nil, err
		}
		created.keyMemory = distinct.memory
	}
	if created.RowIter, err = buildRetainingNode(ctx, builder, delegated, outerRow); err != nil {
		return nil, err
	}
	created.shareHashTables(getBudget(ctx), node.Right())
	return created, nil
}

// shareHashTables makes each hash join in query load its right rows once, unless those depend on the iteration.
func (r *recursion) shareHashTables(budget *MemoryBudget, query sql.Node) {
	if budget.recursionTables == nil {
		budget.recursionTables = map[*plan.HashLookup]*hashTable{}
	}
	transform.Inspect(query, func(node sql.Node) bool {
		if hashed, isHashed := node.(*plan.HashLookup); isHashed && !ReadsWorkingTable(hashed) && budget.recursionTables[hashed] == nil {
			budget.recursionTables[hashed], r.hashedNodes = &hashTable{node: hashed}, append(r.hashedNodes, hashed)
		}
		return !sql.IsOpaque(node) && ReadsWorkingTable(node)
	})
}

func (r *recursion) Close(ctx *sql.Context) error {
	tables := getBudget(ctx).recursionTables
	for _, hashed := range r.hashedNodes {
		if table := tables[hashed]; table != nil { // the statement's end can have removed it
			table.memory.releaseBytes(ctx)
			delete(tables, hashed)
		}
	}
	if r.hashedNodes = nil; r.keyMemory != nil {
		r.keyMemory.releaseBytes(ctx)
	}
	return r.RowIter.Close(ctx)
}

// rowTest is a condition on a whole row.
type rowTest struct {
	sql.Expression
	isKept func(*sql.Context, sql.Row) (bool, error)
}

func (t *rowTest) Eval(ctx *sql.Context, row sql.Row) (any, error) { return t.isKept(ctx, row) }
