package operator

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
)

// bandIndex serves a nested-loop join on two numbers that are equal within a tolerance, which no hash key can express. It sorts the
// right rows by their number.
type bandIndex struct {
	leftKey, rightKey sql.Expression
	tolerance         float64
	entries           []bandEntry
	probeCount        int
	memory            reservation
}

type bandEntry struct {
	key float64
	row sql.Row
}

// maxScanningProbeCount is the number of left rows that scan the right ones, so that a join of few rows needs no memory.
const maxScanningProbeCount = 4

// findBandIndex returns nil unless the condition of join requires such an equality of its two sides.
func findBandIndex(ctx *sql.Context, join *joinIterator) *bandIndex {
	if join.node.Op.IsLookup() {
		return nil
	}
	readsOneSide := func(key sql.Expression, isRight bool) bool {
		return !transform.InspectExpr(ctx, key, func(_ *sql.Context, part sql.Expression) bool {
			field, isField := part.(*expression.GetField)
			_, isSubquery := part.(*plan.Subquery)
			return isSubquery || typing.IsRandomCall(part) || isField && field.Index() >= join.rightStart != isRight
		})
	}
	for _, conjunct := range expression.SplitConjunction(ctx, join.node.Filter) {
		first, second, tolerance := typing.SplitTolerantEquality(conjunct)
		for _, keys := range [][2]sql.Expression{{first, second}, {second, first}} {
			if first != nil && readsOneSide(keys[0], false) && readsOneSide(keys[1], true) {
				return &bandIndex{leftKey: keys[0], rightKey: keys[1], tolerance: tolerance}
			}
		}
	}
	return nil
}

// findRows returns at least the right rows that match the current left row of join.
func (b *bandIndex) findRows(ctx *sql.Context, join *joinIterator) (sql.RowIter, error) {
	if b.probeCount++; b.probeCount <= maxScanningProbeCount+1 {
		input, err := join.builder.Build(ctx, join.right, join.row[:join.rightStart:join.rightStart])
		if err != nil || b.probeCount <= maxScanningProbeCount {
			return input, err
		} else if err := cmp.Or(b.loadRows(ctx, join, input), input.Close(ctx)); err != nil {
			return nil, err
		}
	}
	evaluated, err := b.leftKey.Eval(ctx, join.row)
	var rows []sql.Row
	if key, isNumber := evaluated.(float64); isNumber {
		margin := 2 * b.tolerance // which covers the rounding of the bounds
		index, _ := slices.BinarySearchFunc(b.entries, key-margin, func(entry bandEntry, bound float64) int { return cmp.Compare(entry.key, bound) })
		for ; index < len(b.entries) && b.entries[index].key <= key+margin; index++ {
			rows = append(rows, b.entries[index].row)
		}
	}
	return sql.RowsToRowIter(rows...), cmp.Or(err, ctx.Err())
}

func (b *bandIndex) loadRows(ctx *sql.Context, join *joinIterator, input sql.RowIter) error {
	err := forEachRow(ctx, input, func(row sql.Row) error {
		join.setRightRow(row)
		key, err := b.rightKey.Eval(ctx, join.row)
		if key == nil || err != nil {
			return err
		}
		b.entries = append(b.entries, bandEntry{key.(float64), row})
		return b.memory.addBytes(ctx, EstimateRowBytes(row))
	})
	slices.SortFunc(b.entries, func(left, right bandEntry) int { return cmp.Compare(left.key, right.key) })
	return err
}
