package operator

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// grouping runs GROUP BY.
type grouping struct {
	selected []sql.Expression
	encoder  *keyEncoder
	// groups holds one buffer per selected expression for each group, in order of first appearance.
	groups      [][]sql.AggregationBuffer
	groupsByKey map[string][]sql.AggregationBuffer
}

func newGrouping(ctx *sql.Context, node *plan.GroupBy) *grouping {
	g := &grouping{encoder: newExpressionEncoder(ctx, node.GroupByExprs), groupsByKey: map[string][]sql.AggregationBuffer{}}
	for _, selected := range node.SelectDeps {
		g.selected = append(g.selected, compileExpression(ctx, selected))
	}
	return g
}

func (g *grouping) computeRows(ctx *sql.Context, input sql.RowIter) (rows []sql.Row, err error) {
	defer g.disposeBuffers(ctx)
	if len(g.encoder.expressions) == 0 { // one group, even without rows
		if _, err := g.addGroup(ctx, ""); err != nil {
			return nil, err
		}
	}
	if err := forEachRow(ctx, input, func(row sql.Row) error { return g.addRow(ctx, row) }); err != nil {
		return nil, err
	}
	for _, group := range g.groups {
		row := make(sql.Row, len(group))
		for i, buffer := range group {
			if row[i], err = buffer.Eval(ctx); err != nil {
				return nil, err
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func (g *grouping) addRow(ctx *sql.Context, row sql.Row) error {
	group, err := g.findGroup(ctx, row)
	for i := 0; err == nil && i < len(group); i++ {
		err = group[i].Update(ctx, row)
	}
	return err
}

func (g *grouping) findGroup(ctx *sql.Context, row sql.Row) ([]sql.AggregationBuffer, error) {
	if len(g.encoder.expressions) == 0 {
		return g.groups[0], nil
	}
	key, err := g.encoder.encodeRow(ctx, row)
	if group, exists := g.groupsByKey[string(key)]; exists || err != nil {
		return group, err
	}
	return g.addGroup(ctx, string(key))
}

func (g *grouping) addGroup(ctx *sql.Context, key string) (group []sql.AggregationBuffer, err error) {
	group = make([]sql.AggregationBuffer, len(g.selected))
	for i, selected := range g.selected {
		if group[i], err = newBuffer(ctx, selected); err != nil {
			return nil, err
		}
	}
	g.groups, g.groupsByKey[key] = append(g.groups, group), group
	return group, nil
}

func (g *grouping) disposeBuffers(ctx *sql.Context) {
	for _, group := range g.groups {
		for _, buffer := range group {
			buffer.Dispose(ctx)
		}
	}
}
