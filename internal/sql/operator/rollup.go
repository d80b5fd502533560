package operator

import (
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// RollupValue is an output of GROUP BY ... WITH ROLLUP. Its value is Summary in the rows that summarize the grouping
// expression at KeyIndex.
type RollupValue struct {
	sql.Expression
	KeyIndex int
	Summary  any
}

func (r *RollupValue) IsNullable(*sql.Context) bool { return true }
func (r *RollupValue) Children() []sql.Expression   { return []sql.Expression{r.Expression} }

func (r *RollupValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &RollupValue{children[0], r.KeyIndex, r.Summary}, nil
}

// MarkRollupValue identifies the type to package backend, which cannot import this package.
func (r *RollupValue) MarkRollupValue() {}

// HasRollup reports whether node also returns rows that summarize its groups.
func HasRollup(node *plan.GroupBy) bool {
	return slices.ContainsFunc(node.SelectDeps, func(selected sql.Expression) bool {
		_, ok := RemoveAlias(selected).(*RollupValue)
		return ok
	})
}

// rollup groups its input by each prefix of the grouping expressions.
type rollup struct {
	input sql.RowIter
	// levels is indexed by the length of the prefix. The last one returns its rows first, and is then removed.
	levels  []*grouping
	hasRead bool
}

func newRollup(ctx *sql.Context, node *plan.GroupBy, input sql.RowIter) *rollup {
	levels := make([]*grouping, len(node.GroupByExprs)+1)
	for keyCount := range levels {
		outputs := slices.Clone(node.SelectDeps)
		for i, output := range outputs {
			if value, ok := RemoveAlias(output).(*RollupValue); ok && value.KeyIndex >= keyCount {
				outputs[i] = expression.NewLiteral(value.Summary, value.Type(ctx))
			}
		}
		levels[keyCount] = newGrouping(ctx, plan.NewGroupBy(outputs, node.GroupByExprs[:keyCount], node.Child), nil)
		levels[keyCount].sortedEncoder, levels[keyCount].isExhausted = nil, true // readInput gives it one run
	}
	return &rollup{input: input, levels: levels}
}

func (r *rollup) readInput(ctx *sql.Context) error {
	err := forEachRow(ctx, r.input, func(row sql.Row) (err error) {
		for i := 0; err == nil && i < len(r.levels); i++ {
			err = r.levels[i].addRow(ctx, row)
		}
		return err
	})
	for i := 0; err == nil && i < len(r.levels); i++ {
		err = r.levels[i].finishRun(ctx)
	}
	return err
}

func (r *rollup) Next(ctx *sql.Context) (sql.Row, error) {
	if !r.hasRead {
		r.hasRead = true
		if err := r.readInput(ctx); err != nil {
			r.discardLevels(ctx)
			return nil, err
		}
	}
	for ; len(r.levels) > 0; r.levels = r.levels[:len(r.levels)-1] {
		if row, err := r.levels[len(r.levels)-1].Next(ctx); !errors.Is(err, io.EOF) {
			return row, err
		}
	}
	return nil, io.EOF
}

func (r *rollup) discardLevels(ctx *sql.Context) {
	for _, level := range r.levels {
		level.discardGroups(ctx)
	}
	r.levels = nil
}

func (r *rollup) Close(ctx *sql.Context) error {
	r.discardLevels(ctx)
	return r.input.Close(ctx)
}
