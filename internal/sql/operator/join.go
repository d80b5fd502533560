package operator

import (
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/sql/backend"
)

// buildJoin runs nested-loop, lookup and hash joins, and returns nil for the kinds that go-mysql-server runs.
func buildJoin(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.JoinNode, outerRow sql.Row) (sql.RowIter, error) {
	if node.Op.IsMerge() {
		merged := *node
		if merged.Filter = tryCompile(ctx, node.Filter); merged.Filter == nil {
			return nil, nil
		}
		return builder.Build(ctx, &merged, outerRow)
	}
	hashed, isHashed := node.Right().(*plan.HashLookup)
	if node.Op.IsFullOuter() || node.Op.IsLateral() || node.Op.IsRange() || node.Op.IsPlaceholder() {
		return nil, nil
	}
	isRecursiveHashJoin := isHashed && ReadsWorkingTable(node) // go-mysql-server would keep one hash table for all executions
	if !isRecursiveHashJoin && (node.Op.IsCross() || node.Filter == nil && !node.Op.IsLookup()) {
		return nil, nil
	}
	left, err := builder.Build(ctx, node.Left(), outerRow)
	if err != nil {
		return nil, err
	}
	join := &joinIterator{
		builder: builder, node: node, right: node.Right(), left: left,
		leftStart: len(outerRow), rightStart: len(outerRow) + len(node.Left().Schema(ctx)),
		isPartial: node.Op.IsPartial(), keepsUnmatched: node.Op.IsLeftOuter() || node.Op.IsAnti(), rejectsMatched: node.Op.IsAnti(),
	}
	join.row = make(sql.Row, join.rightStart+len(node.Right().Schema(ctx)))
	copy(join.row, outerRow)
	if node.Filter != nil {
		join.condition = compileExpression(ctx, node.Filter)
	}
	if join.table, join.sharesTable = getBudget(ctx).recursionTables[hashed]; join.sharesTable {
		return join, nil
	} else if isHashed {
		join.table = &hashTable{node: hashed}
	} else if join.band = findBandIndex(ctx, join); join.band != nil {
		return join, nil
	} else if filter, isFiltered := join.right.(*plan.Filter); isFiltered {
		join.right = plan.NewFilter(ctx, compileExpression(ctx, filter.Expression), filter.Child)
	}
	return join, nil
}

// ReadsWorkingTable reports whether the rows of node depend on the iteration of an enclosing recursive query.
func ReadsWorkingTable(node sql.Node) bool {
	_, isWorkingTable := node.(*plan.RecursiveTable)
	_, isRecursion := node.(*plan.RecursiveCte)
	return isWorkingTable || !isRecursion && slices.ContainsFunc(node.Children(), ReadsWorkingTable)
}

// joinIterator finds the right rows of each left row. Like every join, it returns the enclosing query's row followed by
// its own columns, and takes its children's columns from the end of their rows.
type joinIterator struct {
	builder   sql.NodeExecBuilder
	node      *plan.JoinNode
	condition sql.Expression // nil if a lookup finds only matches
	right     sql.Node
	table     *hashTable // nil unless right is a plan.HashLookup
	// sharesTable is true if a recursion owns table.
	sharesTable bool
	band        *bandIndex // nil unless findBandIndex applies

	// isPartial is true if the result has no right columns. keepsUnmatched is true for a left or anti join, and
	// rejectsMatched if only the left rows without a match are returned.
	isPartial, keepsUnmatched, rejectsMatched bool

	// row holds the outer row, the left row from leftStart, and the right row from rightStart.
	row                   sql.Row
	leftStart, rightStart int

	left       sql.RowIter
	candidates sql.RowIter // nil between left rows
	hasMatch   bool
	allocator  backend.RowAllocator
}

// rejectMatchesFor turns a left join into an anti join if condition, which filters its result, requires a NOT NULL
// column of its right table to be NULL. The join then reads one match of each left row instead of all.
func (j *joinIterator) rejectMatchesFor(ctx *sql.Context, condition sql.Expression) {
	if !j.node.Op.IsLeftOuter() || !isOneTable(j.node.Right()) {
		return
	}
	columns := j.node.Right().Schema(ctx)
	for _, conjunct := range expression.SplitConjunction(ctx, condition) {
		if test, ok := conjunct.(*expression.IsNull); ok {
			if field, ok := test.Child.(*expression.GetField); ok {
				column := field.Index() - j.node.ScopeLen - (j.rightStart - j.leftStart)
				j.rejectsMatched = j.rejectsMatched || column >= 0 && column < len(columns) && !columns[column].Nullable
			}
		}
	}
}

// isOneTable reports whether node returns the columns of a table unchanged, so that their nullability is reliable.
func isOneTable(node sql.Node) bool {
	switch node.(type) {
	case *plan.ResolvedTable, *plan.IndexedTableAccess:
		return true
	case *plan.TableAlias, *plan.Filter, *plan.HashLookup, *plan.PrependNode:
		return isOneTable(node.Children()[0])
	default:
		return false
	}
}

func (j *joinIterator) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if j.candidates == nil {
			if err := j.advanceLeft(ctx); err != nil {
				return nil, err
			}
		}
		isMatch, err := j.findMatch(ctx)
		if err != nil {
			return nil, err
		}
		if j.hasMatch = j.hasMatch || isMatch; !isMatch || j.isPartial || j.rejectsMatched {
			if err := j.closeCandidates(ctx); err != nil {
				return nil, err
			}
		}
		if isMatch && !j.rejectsMatched {
			return j.copyResult(), nil
		} else if !j.hasMatch && j.keepsUnmatched {
			clear(j.row[j.rightStart:])
			return j.copyResult(), nil
		}
	}
}

func (j *joinIterator) advanceLeft(ctx *sql.Context) error {
	leftRow, err := j.left.Next(ctx)
	if err != nil {
		return err
	}
	copy(j.row[j.leftStart:j.rightStart], leftRow[len(leftRow)-(j.rightStart-j.leftStart):])
	probe := j.row[:j.rightStart:j.rightStart]
	if j.hasMatch = false; j.table != nil {
		j.candidates, err = j.table.findRows(ctx, j.builder, probe)
	} else if j.band != nil {
		j.candidates, err = j.band.findRows(ctx, j)
	} else {
		j.candidates, err = j.builder.Build(ctx, j.right, probe)
	}
	return err
}

// findMatch copies the next matching right row into row.
func (j *joinIterator) findMatch(ctx *sql.Context) (bool, error) {
	for {
		rightRow, err := j.candidates.Next(ctx)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		j.setRightRow(rightRow)
		if j.condition == nil {
			return true, nil
		}
		result, err := sql.EvaluateCondition(ctx, j.condition, j.row)
		if err != nil || sql.IsTrue(result) {
			return err == nil, err
		} else if result == nil && j.node.Op.IsExcludeNulls() { // NOT IN is not true of this left row
			j.hasMatch = true
			return false, nil
		}
	}
}

func (j *joinIterator) setRightRow(rightRow sql.Row) {
	copy(j.row[j.rightStart:], rightRow[len(rightRow)-(len(j.row)-j.rightStart):])
}

func (j *joinIterator) copyResult() sql.Row {
	own := j.row[j.leftStart:]
	if j.isPartial {
		own = j.row[j.leftStart:j.rightStart]
	}
	result := j.allocator.Allocate(j.node.ScopeLen + len(own))
	copy(result, j.row[:j.node.ScopeLen])
	copy(result[j.node.ScopeLen:], own)
	return result
}

func (j *joinIterator) closeCandidates(ctx *sql.Context) error {
	candidates := j.candidates
	if j.candidates = nil; candidates == nil {
		return nil
	}
	return candidates.Close(ctx)
}

func (j *joinIterator) Close(ctx *sql.Context) error {
	if j.table != nil && !j.sharesTable {
		j.table.memory.releaseBytes(ctx)
	} else if j.band != nil {
		j.band.memory.releaseBytes(ctx)
	}
	return errors.Join(j.closeCandidates(ctx), j.left.Close(ctx))
}
