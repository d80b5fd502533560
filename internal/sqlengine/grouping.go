package sqlengine

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/hash"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// groupingIterator runs GROUP BY on the session's goroutine. go-mysql-server's own reads its input in a
// second one, which races with subqueries for the transaction, and blocks forever if an aggregate fails.
type groupingIterator struct {
	node  *plan.GroupBy
	input sql.RowIter
	// groups holds one buffer per selected expression for each group, in order of first appearance.
	groups        [][]sql.AggregationBuffer
	isAggregated  bool
	returnedCount int
}

func (g *groupingIterator) Next(ctx *sql.Context) (row sql.Row, err error) {
	if !g.isAggregated {
		g.isAggregated = true
		if err := g.aggregateInput(ctx); !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	if g.returnedCount == len(g.groups) {
		return nil, io.EOF
	}
	row = make(sql.Row, len(g.node.SelectDeps))
	for i, buffer := range g.groups[g.returnedCount] {
		if row[i], err = buffer.Eval(ctx); err != nil {
			return nil, err
		}
	}
	g.returnedCount++
	return row, nil
}

// aggregateInput returns io.EOF once it has read all rows.
func (g *groupingIterator) aggregateInput(ctx *sql.Context) error {
	key, keyColumns := make(sql.Row, len(g.node.GroupByExprs)), make(sql.Schema, len(g.node.GroupByExprs))
	for i, grouped := range g.node.GroupByExprs {
		keyColumns[i] = &sql.Column{Type: grouped.Type(ctx)}
	}
	groupsByHash := map[uint64][]sql.AggregationBuffer{}
	for {
		row, err := g.input.Next(ctx)
		for i := 0; err == nil && i < len(key); i++ {
			key[i], err = g.node.GroupByExprs[i].Eval(ctx, row)
		}
		if err != nil {
			return err
		}
		keyHash, err := hash.HashOf(ctx, keyColumns, key)
		group, exists := groupsByHash[keyHash]
		if err == nil && !exists {
			group, err = g.addGroup(ctx)
			groupsByHash[keyHash] = group
		}
		for i := 0; err == nil && i < len(group); i++ {
			err = group[i].Update(ctx, row)
		}
		if err != nil {
			return err
		}
	}
}

func (g *groupingIterator) addGroup(ctx *sql.Context) (group []sql.AggregationBuffer, err error) {
	group = make([]sql.AggregationBuffer, len(g.node.SelectDeps))
	for i, selected := range g.node.SelectDeps {
		aggregate, isAggregate := selected.(sql.Aggregation)
		if !isAggregate {
			aggregate = aggregation.NewFirst(selected)
		}
		if group[i], err = aggregate.NewBuffer(ctx); err != nil {
			return nil, err
		}
	}
	g.groups = append(g.groups, group)
	return group, nil
}

func (g *groupingIterator) Close(ctx *sql.Context) error {
	for _, group := range g.groups {
		for _, buffer := range group {
			buffer.Dispose(ctx)
		}
	}
	g.groups, g.returnedCount = nil, 0
	return g.input.Close(ctx)
}
