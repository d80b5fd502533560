package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/memo"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// Costs are in units of one row read by a scan of its table.
const (
	seekCost      = 8   // to position a cursor
	indexRowCost  = 10  // to read a row through a secondary index
	entryCost     = 0.7 // to read an entry of a covering index
	hashBuildCost = 4   // to add a row to a hash table
	hashProbeCost = 2
	// prohibitiveCost rules out a plan that can return wrong rows.
	prohibitiveCost = 1e100
)

// The assumed fraction of rows that pass a condition on which no index gives information.
const (
	filterSelectivity = 0.1
	rangeSelectivity  = 0.25
)

// maxRecursionHashRowCount keeps the hash table of a recursive query well within the memory of a statement.
const maxRecursionHashRowCount = 500_000

// coster is a memo.Coster. go-mysql-server's own assumes that an equality on a non-unique index keeps half
// of a table, so it scans every table to join the visits of one patient.
type coster struct {
	// firstTable, unless it is zero, must be read first, and only readFraction of its rows are; see planForLimit.
	firstTable   sql.TableId
	readFraction float64
	// firstTableCost is the cost of reading all rows of firstTable that the query selects.
	firstTableCost float64
	// root is the group of the whole join, if recordsRoot is true. The coster that sessions share records nothing.
	recordsRoot bool
	root        *memo.ExprGroup
}

// EstimateCost returns the cost of one operator, to which the memo adds those of its inputs. Reading a
// table is charged to the join above it, because a lookup join does not scan its right side.
func (c *coster) EstimateCost(ctx *sql.Context, operator memo.RelExpr, _ sql.StatsProvider) (float64, error) {
	if c.recordsRoot {
		c.root = operator.Group() // the memo finishes a group after its inputs
	}
	join, ok := operator.(memo.JoinRel)
	if !ok {
		return 0, nil
	}
	base := join.JoinPrivate()
	if c.hasFirstTable(base.Right) || c.hasFirstTable(base.Left) && (base.Op.IsMerge() || base.Op.IsRange()) {
		return prohibitiveCost, nil
	}
	left, right := c.estimateGroup(ctx, base.Left), c.estimateGroup(ctx, base.Right)
	switch join := join.(type) {
	case *memo.LookupJoin:
		join.Filter = slices.Concat(join.Filter, getRoundingGuards(ctx, join.Lookup))
		return left.readCost + left.rowCount*getLookupCost(ctx, join.Lookup), nil
	case *memo.ConcatJoin:
		cost := left.readCost
		for _, lookup := range join.Concat {
			cost += left.rowCount * getLookupCost(ctx, lookup)
		}
		return cost, nil
	case *memo.MergeJoin:
		return getOrderedScanCost(ctx, join.InnerScan) + getOrderedScanCost(ctx, join.OuterScan), nil
	case *memo.HashJoin:
		if hasWorkingTableKey(ctx, join) { // its row count is unknown
			if right.rowCount > maxRecursionHashRowCount || !shouldShareHashTable(ctx, join) {
				return prohibitiveCost, nil
			}
			return left.readCost + right.readCost + right.rowCount, nil // all iterations share the table, so it beats a nested loop
		}
		return left.readCost + right.readCost + left.rowCount*hashProbeCost + right.rowCount*hashBuildCost, nil
	case *memo.RangeHeapJoin: // it sorts its ranges again for each left row, and never closes them
		return prohibitiveCost, nil
	default: // a nested loop, which runs its right side for each left row
		addPartialHashJoin(ctx, join)
		return left.readCost + left.rowCount*(seekCost+right.readCost+right.rowCount+base.Right.Cost), nil
	}
}

// shouldShareHashTable is false if the right rows of join differ between iterations, or if an index serves the join.
func shouldShareHashTable(ctx *sql.Context, join *memo.HashJoin) bool {
	for operator := join.Group().First; operator != nil; operator = operator.Next() {
		if lookup, isLookup := operator.(*memo.LookupJoin); isLookup && getLookupCost(ctx, lookup.Lookup) < prohibitiveCost {
			return false
		}
	}
	return !slices.ContainsFunc(join.Right.RelProps.TableIdNodes(), func(table plan.TableIdNode) bool { return getWorkingTable(table) != nil })
}

// hasWorkingTableKey reports whether a key of join reads the working table of a recursive query.
func hasWorkingTableKey(ctx *sql.Context, join *memo.HashJoin) bool {
	return slices.ContainsFunc(slices.Concat(join.Left.RelProps.TableIdNodes(), join.Right.RelProps.TableIdNodes()), func(table plan.TableIdNode) bool {
		if getWorkingTable(table) == nil {
			return false
		}
		keys := binder.ListColumns(ctx, expression.Tuple(slices.Concat(join.LeftAttrs, join.RightAttrs)))
		return slices.ContainsFunc(keys, func(key *expression.GetField) bool { return key.TableId() == table.Id() })
	})
}

func (c *coster) hasFirstTable(group *memo.ExprGroup) bool {
	return c.firstTable != 0 && group.RelProps.OutputTables().Contains(int(c.firstTable))
}

// estimate is the output of a group of equivalent operators.
type estimate struct {
	rowCount float64
	readCost float64 // of the table below it, unless a join in the group has been charged for that
}

func (c *coster) estimateGroup(ctx *sql.Context, group *memo.ExprGroup) estimate {
	operator := group.Best
	if operator == nil {
		operator = group.First
	}
	switch operator := operator.(type) {
	case *memo.IndexScan:
		return c.limitRows(group, estimateIndexScan(ctx, operator))
	case *memo.Filter:
		if lookup, isCorrelated := estimateCorrelatedLookup(ctx, operator); isCorrelated {
			return lookup
		}
		input := c.estimateGroup(ctx, operator.Child)
		if _, isIndexed := operator.Child.First.(*memo.IndexScan); !isIndexed { // such a filter repeats the scan's conditions
			input.rowCount = max(1, input.rowCount*filterSelectivity)
		}
		return input
	case *memo.Project:
		return c.estimateGroup(ctx, operator.Child)
	case *memo.Distinct:
		return c.estimateGroup(ctx, operator.Child)
	case memo.JoinRel:
		return estimate{rowCount: max(1, c.estimateJoinRowCount(ctx, operator.JoinPrivate()))}
	default:
		rowCount := max(1, float64(group.RelProps.GetStats().RowCount()))
		return c.limitRows(group, estimate{rowCount, rowCount})
	}
}

// limitRows returns the part of a table's estimate that the plan reads.
func (c *coster) limitRows(table *memo.ExprGroup, whole estimate) estimate {
	if !c.hasFirstTable(table) {
		return whole
	}
	c.firstTableCost = whole.readCost
	return estimate{max(1, whole.rowCount*c.readFraction), whole.readCost * c.readFraction}
}

// estimateCorrelatedLookup returns false unless filter equates an indexed column of a table with a column of an
// enclosing query. A later rule turns that into a lookup.
func estimateCorrelatedLookup(ctx *sql.Context, filter *memo.Filter) (estimate, bool) {
	var table plan.TableIdNode
	switch source := filter.Child.First.(type) {
	case *memo.TableScan:
		table = source.Table
	case *memo.TableAlias:
		table = source.Table
	default:
		return estimate{}, false
	}
	index := findKeyedIndex(table, filter.Filters, func(key sql.Expression) bool {
		field, isField := key.(*expression.GetField)
		return isField && !table.Columns().Contains(field.Id())
	})
	if index == nil {
		return estimate{}, false
	}
	rowCount := index.EstimateRowCount(ctx, 1)
	return estimate{rowCount, seekCost + rowCount*indexRowCost}, true
}

func estimateIndexScan(ctx *sql.Context, scan *memo.IndexScan) estimate {
	index, ranges := getStaticRanges(ctx, scan.Table)
	if index == nil {
		return estimate{1, seekCost}
	}
	rowCount := estimateRanges(ctx, index, ranges)
	return estimate{max(1, rowCount), float64(len(ranges))*seekCost + rowCount*getRowCost(index, scan)}
}

func estimateRanges(ctx *sql.Context, index *backend.Index, ranges sql.MySQLRangeCollection) (rowCount float64) {
	for _, columnRanges := range ranges {
		equalityCount, selectivity := countEqualities(ctx, columnRanges), 1.0
		if equalityCount < len(columnRanges) && columnRanges[equalityCount].Type() != sql.RangeType_All {
			selectivity = rangeSelectivity
		}
		rowCount += index.EstimateRowCount(ctx, equalityCount) * selectivity
	}
	return rowCount
}

func getRowCost(index *backend.Index, scan *memo.IndexScan) float64 {
	if index.IsPrimary() {
		return 1
	} else if index.Covers(scan.Table.Table) {
		return entryCost
	}
	return indexRowCost
}

// estimateJoinRowCount takes the number of matches per row from an index on the join's columns, if any
// operator of the group has one.
func (c *coster) estimateJoinRowCount(ctx *sql.Context, join *memo.JoinBase) float64 {
	left, right := c.estimateGroup(ctx, join.Left).rowCount, c.estimateGroup(ctx, join.Right).rowCount
	if join.Op.IsPartial() {
		return left
	}
	rowCount := max(left, right)
	if join.Op.IsCross() {
		rowCount = left * right
	}
	for operator := join.Group().First; operator != nil; operator = operator.Next() {
		lookup, ok := operator.(*memo.LookupJoin)
		if !ok || (lookup.Left != join.Left || lookup.Right != join.Right) && (lookup.Left != join.Right || lookup.Right != join.Left) {
			continue
		}
		if index, ok := lookup.Lookup.Index.SqlIdx().(*backend.Index); ok {
			rowCount = left * right * index.EstimateRowCount(ctx, len(lookup.Lookup.Table.Expressions())) / index.EstimateRowCount(ctx, 0)
			break
		}
	}
	if join.Op.IsLeftOuter() || join.Op.IsFullOuter() {
		return max(rowCount, left)
	}
	return rowCount
}

func getLookupCost(ctx *sql.Context, lookup *memo.IndexScan) float64 {
	keys, columns := lookup.Table.Expressions(), lookup.Index.SqlIdx().ColumnExpressionTypes(ctx)
	for i, key := range keys {
		if _, isLiteral := key.(*expression.Literal); !isLiteral && !convertsExactly(key.Type(ctx), columns[i].Type) {
			return prohibitiveCost
		}
	}
	index, isStored := lookup.Index.SqlIdx().(*backend.Index)
	if !isStored {
		return seekCost
	}
	return seekCost + index.EstimateRowCount(ctx, len(keys))*getRowCost(index, lookup)
}

// getRoundingGuards returns a condition for each key that a lookup would round to an integer. The cost of
// such a lookup is prohibitive, but a hint overrides costs.
func getRoundingGuards(ctx *sql.Context, lookup *memo.IndexScan) (guards []sql.Expression) {
	columns := lookup.Index.SqlIdx().ColumnExpressionTypes(ctx)
	for i, key := range lookup.Table.Expressions() {
		if types.IsInteger(columns[i].Type) && !types.IsInteger(key.Type(ctx)) {
			guards = append(guards, expression.NewEquals(key, expression.NewConvert(key, expression.ConvertToSigned)))
		}
	}
	return guards
}

func getOrderedScanCost(ctx *sql.Context, scan *memo.IndexScan) float64 {
	index, isStored := scan.Index.SqlIdx().(*backend.Index)
	if !isStored || index.Order(ctx) == sql.IndexOrderNone {
		return prohibitiveCost
	}
	return index.EstimateRowCount(ctx, 0) * (getRowCost(index, scan) + 1)
}
