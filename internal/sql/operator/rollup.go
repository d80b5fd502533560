package operator

import (
	"cmp"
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

// HasRollup reports whether node also returns rows that summarize its groups.
func HasRollup(node *plan.GroupBy) bool {
	return slices.ContainsFunc(node.SelectDeps, func(selected sql.Expression) bool {
		_, ok := RemoveAlias(selected).(*RollupValue)
		return ok
	})
}

// rollup groups its input by each prefix of the grouping expressions.
type rollup struct{ *plan.GroupBy }

func (r rollup) computeRows(ctx *sql.Context, input sql.RowIter) (rows []sql.Row, _ error) {
	levels := make([]*grouping, len(r.GroupByExprs)+1)
	for keyCount := range levels {
		outputs := slices.Clone(r.SelectDeps)
		for i, output := range outputs {
			if value, ok := RemoveAlias(output).(*RollupValue); ok && value.KeyIndex >= keyCount {
				outputs[i] = expression.NewLiteral(value.Summary, value.Type(ctx))
			}
		}
		levels[keyCount] = newGrouping(ctx, plan.NewGroupBy(outputs, r.GroupByExprs[:keyCount], r.Child), nil)
	}
	err := forEachRow(ctx, input, func(row sql.Row) (err error) {
		for i := 0; err == nil && i < len(levels); i++ {
			err = levels[i].addRow(ctx, row)
		}
		return err
	})
	for _, level := range slices.Backward(levels) {
		err = cmp.Or(err, level.finishRun(ctx))
		rows = append(rows, level.finished...)
	}
	return rows, err
}
