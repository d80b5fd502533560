package operator

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// SortedKey marks a grouping expression by which the input is sorted, alone or with the other marked ones.
type SortedKey struct{ sql.Expression }

// IsSortedKey reports whether key is a *SortedKey.
func IsSortedKey(key sql.Expression) bool {
	_, ok := key.(*SortedKey)
	return ok
}

// Children implements sql.Expression.
func (k *SortedKey) Children() []sql.Expression { return []sql.Expression{k.Expression} }

// WithChildren implements sql.Expression.
func (k *SortedKey) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &SortedKey{children[0]}, nil
}

// grouping runs GROUP BY. It returns the groups of each run of input rows with equal sorted keys when the run ends, so a
// LIMIT can stop it early. Without sorted keys the whole input is one run.
type grouping struct {
	input                  sql.RowIter
	selected               []sql.Expression
	encoder, sortedEncoder *keyEncoder
	// groups holds one buffer per selected expression for each group of the run, in order of first appearance.
	groups      [][]sql.AggregationBuffer
	groupsByKey map[string][]sql.AggregationBuffer
	runKey      []byte
	memory      reservation // of groups
	// spill holds the rows of the run's groups that did not fit in memory, and finishedSpill those of the previous run. Each can be nil.
	spill, finishedSpill *spilledRows

	finished    []sql.Row
	isExhausted bool
}

func newGrouping(ctx *sql.Context, node *plan.GroupBy, input sql.RowIter) *grouping {
	g := &grouping{input: input, encoder: newExpressionEncoder(ctx, node.GroupByExprs), groupsByKey: map[string][]sql.AggregationBuffer{}}
	for _, selected := range node.SelectDeps {
		selected = compileExpression(ctx, RemoveAlias(selected))
		if sum, isTotal := selected.(*total); isTotal && len(node.GroupByExprs) == 0 {
			selected = sum.keepDigits()
		}
		g.selected = append(g.selected, selected)
	}
	sortedKeys := slices.DeleteFunc(slices.Clone(node.GroupByExprs), func(key sql.Expression) bool { return !IsSortedKey(key) })
	if len(sortedKeys) > 0 {
		g.sortedEncoder = newExpressionEncoder(ctx, sortedKeys)
	}
	return g
}

func (g *grouping) Next(ctx *sql.Context) (row sql.Row, err error) {
	for len(g.finished) == 0 {
		if g.finishedSpill != nil {
			err = g.finishSpilledGroup(ctx)
		} else if g.isExhausted {
			return nil, io.EOF
		} else if row, err = g.input.Next(ctx); errors.Is(err, io.EOF) {
			err = g.finishInput(ctx)
		} else if err == nil {
			err = g.addRow(ctx, row)
		}
		if err != nil {
			g.discardGroups(ctx) // an IGNORE statement must not get the groups of a part of the rows
			return nil, err
		}
	}
	row, g.finished = g.finished[0], g.finished[1:]
	return row, ctx.Err()
}

func (g *grouping) Close(ctx *sql.Context) error {
	g.discardGroups(ctx)
	return g.input.Close(ctx)
}

func (g *grouping) discardGroups(ctx *sql.Context) {
	g.disposeBuffers(ctx)
	g.spill.removeFile(ctx)
	g.finishedSpill.removeFile(ctx)
	g.isExhausted, g.finished, g.spill, g.finishedSpill = true, nil, nil, nil
}

func (g *grouping) finishInput(ctx *sql.Context) error {
	if g.isExhausted = true; len(g.encoder.expressions) == 0 { // one group, even without rows
		if _, err := g.findGroup(ctx, nil); err != nil {
			return err
		}
	}
	return g.finishRun(ctx)
}

func (g *grouping) finishRun(ctx *sql.Context) error {
	defer g.disposeBuffers(ctx)
	for _, group := range g.groups {
		if err := g.finishGroup(ctx, group); err != nil {
			return err
		}
	}
	if g.finishedSpill, g.spill = g.spill, nil; g.finishedSpill != nil {
		return g.finishedSpill.readRow()
	}
	return nil
}

func (g *grouping) finishGroup(ctx *sql.Context, group []sql.AggregationBuffer) (err error) {
	row := make(sql.Row, len(group))
	for i, buffer := range group {
		if row[i], err = buffer.Eval(ctx); err != nil {
			return err
		}
	}
	g.finished = append(g.finished, row)
	return nil
}

// finishSpilledGroup aggregates the next rows of finishedSpill that have one key.
func (g *grouping) finishSpilledGroup(ctx *sql.Context) error {
	group, err := g.newGroup(ctx)
	if err != nil {
		return err
	}
	defer disposeGroup(ctx, group)
	spill := g.finishedSpill
	for key := string(spill.key); spill.row != nil && key == string(spill.key); {
		if err := cmp.Or(updateGroup(ctx, group, spill.row), spill.readRow(), ctx.Err()); err != nil {
			return err
		}
	}
	if spill.row == nil {
		spill.removeFile(ctx)
		g.finishedSpill = nil
	}
	return g.finishGroup(ctx, group)
}

func (g *grouping) addRow(ctx *sql.Context, row sql.Row) error {
	if g.sortedEncoder != nil {
		key, err := g.sortedEncoder.encodeRow(ctx, row)
		if err == nil && !bytes.Equal(key, g.runKey) {
			g.runKey, err = append(g.runKey[:0], key...), g.finishRun(ctx)
		}
		if err != nil {
			return err
		}
	}
	group, err := g.findGroup(ctx, row)
	if err != nil {
		return err
	}
	return updateGroup(ctx, group, row)
}

func updateGroup(ctx *sql.Context, group []sql.AggregationBuffer, row sql.Row) (err error) {
	for i := 0; err == nil && i < len(group); i++ {
		err = group[i].Update(ctx, row)
	}
	return err
}

// bufferBytes estimates the fixed memory of an aggregate's buffer and its result.
const bufferBytes = 112

// findGroup returns nil if it has spilled row.
func (g *grouping) findGroup(ctx *sql.Context, row sql.Row) ([]sql.AggregationBuffer, error) {
	if len(g.encoder.expressions) == 0 && len(g.groups) > 0 {
		return g.groups[0], nil
	}
	key, err := g.encoder.encodeRow(ctx, row)
	if group, exists := g.groupsByKey[string(key)]; exists || err != nil {
		return group, err
	}
	if g.spill == nil && getBudget(ctx).shouldSpill(g.memory.byteCount) {
		if g.spill, err = newSpilledRows(ctx); err != nil {
			return nil, err
		}
	}
	if g.spill != nil {
		return nil, g.spill.addRow(ctx, key, row)
	}
	if err := g.memory.addBytes(ctx, len(key)+EstimateRowBytes(row)+len(g.selected)*bufferBytes); err != nil {
		return nil, err
	}
	group, err := g.newGroup(ctx)
	g.groups, g.groupsByKey[string(key)] = append(g.groups, group), group
	return group, err
}

func (g *grouping) newGroup(ctx *sql.Context) (group []sql.AggregationBuffer, err error) {
	group = make([]sql.AggregationBuffer, len(g.selected))
	for i, selected := range g.selected {
		if group[i], err = newBuffer(ctx, selected); err != nil {
			return nil, err
		}
	}
	return group, nil
}

func disposeGroup(ctx *sql.Context, group []sql.AggregationBuffer) {
	for _, buffer := range group {
		buffer.Dispose(ctx)
	}
}

func (g *grouping) disposeBuffers(ctx *sql.Context) {
	for _, group := range g.groups {
		disposeGroup(ctx, group)
	}
	g.groups = g.groups[:0]
	clear(g.groupsByKey)
	g.memory.releaseBytes(ctx)
}
