package operator

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sql/backend"
)

// sorting runs ORDER BY. It evaluates each key once per row, and keeps rows with equal keys in their input order.
type sorting struct {
	conditions  sql.SortConditions
	types       []sql.Type
	comparators []comparator // nil where the type compares
	limit       int

	entries []sortEntry
	memory  *reservation // of entries
	// threshold holds the keys of the last of the first limit rows so far, or is nil. No later row that does not sort
	// before it is in the result.
	threshold       sql.Row
	comparisonCount int
	err             error
}

type sortEntry struct {
	keys, row sql.Row
	sequence  int
}

func newSorting(ctx *sql.Context, conditions sql.SortConditions, limit int) *sorting {
	s := &sorting{conditions: conditions, limit: limit}
	for _, condition := range conditions {
		keyType := condition.Expr.Type(ctx)
		s.types, s.comparators = append(s.types, keyType), append(s.comparators, findComparator(keyType, keyType))
	}
	return s
}

func buildTopN(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.TopN, outerRow sql.Row) (sql.RowIter, error) {
	limit, err := iters.GetInt64Value(ctx, node.Limit)
	if err != nil {
		return nil, err
	} else if limit == 0 {
		return sql.RowsToRowIter(), nil
	} else if limit < 0 || limit > maxSortLimit { // LIMIT and OFFSET can overflow when they are added
		limit = maxSortLimit
	}
	input, err := builder.Build(ctx, node.Child, outerRow)
	sorted := newSorting(ctx, node.SortConditions, int(limit))
	if scan, isScan := input.(*backend.Scan); isScan && isColumn(node.SortConditions[0].Expr) {
		scan.AddCondition(ctx, &thresholdTest{node.SortConditions[0].Expr, sorted})
	}
	return sorted.newIterator(input), err
}

func (s *sorting) newIterator(input sql.RowIter) sql.RowIter {
	created := &blockingIterator{input: input, compute: s.computeRows}
	s.memory = &created.memory
	return created
}

// maxSortLimit exceeds the number of rows that fit in memory.
const maxSortLimit = math.MaxInt / 4

// minSortBatchCount is the least number of rows above its limit that a sort collects before it discards any.
const minSortBatchCount = 32

func (s *sorting) computeRows(ctx *sql.Context, input sql.RowIter) ([]sql.Row, error) {
	var keys sql.Row
	sequence := 0
	err := forEachRow(ctx, input, func(row sql.Row) (err error) {
		if keys == nil {
			keys = make(sql.Row, len(s.conditions))
		}
		for i, condition := range s.conditions {
			if keys[i], err = condition.Expr.Eval(ctx, row); err != nil {
				return err
			}
		}
		if sequence++; s.threshold == nil || s.compareKeys(ctx, keys, s.threshold) < 0 {
			s.entries, keys = append(s.entries, sortEntry{keys, row, sequence}), nil
			s.chargeEntries(ctx, s.entries[len(s.entries)-1:])
		}
		if len(s.entries) >= 2*s.limit+minSortBatchCount {
			s.sortEntries(ctx)
			s.threshold = s.entries[s.limit-1].keys
			s.memory.releaseBytes(ctx)
			s.chargeEntries(ctx, s.entries)
		}
		return s.err
	})
	if err != nil {
		return nil, err
	}
	s.sortEntries(ctx)
	rows := make([]sql.Row, len(s.entries))
	for i, entry := range s.entries {
		rows[i] = entry.row
	}
	return rows, s.err
}

func (s *sorting) chargeEntries(ctx *sql.Context, entries []sortEntry) {
	byteCount := 0
	for _, entry := range entries {
		byteCount += EstimateRowBytes(entry.row)
		for i, key := range entry.keys {
			if isColumn(s.conditions[i].Expr) { // it shares its content with the row
				key = nil
			}
			byteCount += estimateValueBytes(key)
		}
	}
	s.err = cmp.Or(s.err, s.memory.addBytes(ctx, byteCount))
}

func (s *sorting) sortEntries(ctx *sql.Context) {
	slices.SortFunc(s.entries, func(left, right sortEntry) int {
		if order := s.compareKeys(ctx, left.keys, right.keys); order != 0 {
			return order
		}
		return left.sequence - right.sequence
	})
	s.entries = s.entries[:min(len(s.entries), s.limit)]
}

// compareKeys orders rows by as many keys as left has. After an error, which it records, all rows are equal.
func (s *sorting) compareKeys(ctx *sql.Context, left, right sql.Row) int {
	if s.comparisonCount++; s.comparisonCount%cancellationCheckInterval == 0 {
		s.err = cmp.Or(s.err, ctx.Err())
	}
	for i := 0; i < len(left) && s.err == nil; i++ {
		if order := s.compareValues(ctx, i, left[i], right[i]); order != 0 && s.conditions[i].Order == sql.Descending {
			return -order
		} else if order != 0 {
			return order
		}
	}
	return 0
}

func (s *sorting) compareValues(ctx *sql.Context, keyIndex int, left, right any) (order int) {
	switch {
	case left == nil && right == nil:
		return 0
	case left == nil:
		return -1
	case right == nil:
		return 1
	}
	if compare := s.comparators[keyIndex]; compare != nil {
		if order, ok := compare(left, right); ok {
			return order
		}
	}
	order, s.err = s.types[keyIndex].Compare(ctx, left, right)
	return order
}

// thresholdTest lets a scan skip the rows whose first key sorts after the threshold, before it converts them.
type thresholdTest struct {
	sql.Expression
	sorting *sorting
}

func (t *thresholdTest) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t *thresholdTest) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if t.sorting.threshold == nil {
		return true, nil
	}
	key, err := t.Expression.Eval(ctx, row)
	return t.sorting.compareKeys(ctx, sql.Row{key}, t.sorting.threshold) <= 0, err
}
