package backend

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// openScan returns the rows in lookup, or all rows if it is empty. The scan sees the transaction's writes up to its
// first row and no later ones, so an UPDATE does not meet a row again in a range into which it has moved the row.
func (t *table) openScan(ctx *sql.Context, lookup sql.IndexLookup) (_ sql.RowIter, err error) {
	scan := &Scan{table: t, index: t.definition.Primary, transaction: getTransaction(ctx), isSearch: t.isSearched(ctx)}
	if err := scan.transaction.checkInScope(t); err != nil {
		return nil, err
	}
	if scan.isLockingRead() {
		scan.source, err = scan.transaction.openForWrite(ctx, t.branchName)
	} else {
		scan.source, err = scan.transaction.open(ctx, t.branchName)
	}
	if err != nil {
		return nil, err
	}
	if lookup.IsEmptyRange {
		return scan, nil
	} else if lookup.IsEmpty() {
		scan.remaining = []keyRange{{}}
	} else if union, isUnion := lookup.Index.(*unionIndex); isUnion {
		scan.remaining, err = union.findKeys(ctx, *scan, lookup.IsReverse)
	} else {
		index := lookup.Index.(*Index)
		scan.index, scan.remaining = index.definition, index.getKeyRanges(ctx, lookup)
		if statement := &scan.transaction.Statement; t.allowsTableScan && !statement.LocksRows && (scan.isOnlySearch() || !scan.transaction.locksInput(t)) &&
			(statement.SearchedTable == "" || scan.transaction.isolation != RepeatableRead) { // it would lock the whole table
			err = scan.avoidWideRanges()
		}
	}
	if err := cmp.Or(err, scan.startSearchChecks(ctx)); err != nil {
		return nil, err
	}
	scan.startSkipScan(lookup.IsEmpty())
	scan.locks = scan.chooseLocks(ctx)
	return scan, nil
}

// cancellationCheckInterval is the number of entries that a scan reads between checks of its context.
const cancellationCheckInterval = 256

// Scan returns the rows of a table in a list of key ranges.
type Scan struct {
	table       *table
	index       *schema.Index
	transaction *Transaction
	source      *source
	locks       *scanLocks // nil unless the scan locks rows
	isSearch    bool       // of an UPDATE or DELETE
	node        sql.Node   // nil unless OpenScan has opened the scan
	prefix      sql.Row    // the enclosing query's row, with which each row of a subquery starts

	// condition is nil if every row is returned. It needs only the columns in testedColumns.
	condition                      sql.Expression
	testedColumns, untestedColumns []int
	// eagerCondition has the conjuncts of condition that read no lazy column, and lazyCondition the others. Both are nil unless both exist.
	eagerCondition, lazyCondition sql.Expression

	// hasSubquery is true if condition has one.
	hasSubquery bool
	verifiers   []searchVerifier
	// unansweredTable is set until a scan whose search needsOneRow has returned that.
	unansweredTable *schema.Table

	remaining []keyRange
	current   keyRange
	cursor    *cursor
	isInRange bool
	skip      skipScan
	stepCount int
	row       sql.Row // reused until a row passes condition
	allocator RowAllocator
}

// AddCondition makes the scan skip the rows for which condition is not true, before it converts their other columns.
func (s *Scan) AddCondition(ctx *sql.Context, condition sql.Expression) {
	s.condition, s.testedColumns, s.untestedColumns = expression.JoinAnd(s.condition, condition), nil, nil
	s.testedColumns, s.untestedColumns = s.partitionColumns(ctx, s.condition)
	if s.eagerCondition, s.lazyCondition = nil, nil; !slices.ContainsFunc(s.testedColumns, s.isLazyColumn) {
		return
	}
	var eager, lazy []sql.Expression
	for _, conjunct := range expression.SplitConjunction(ctx, s.condition) {
		if tested, _ := s.partitionColumns(ctx, conjunct); slices.ContainsFunc(tested, s.isLazyColumn) {
			lazy = append(lazy, conjunct)
		} else {
			eager = append(eager, conjunct)
		}
	}
	if len(eager) > 0 {
		s.eagerCondition, s.lazyCondition = expression.JoinAnd(eager...), expression.JoinAnd(lazy...)
	}
}

func (s *Scan) isLazyColumn(column int) bool {
	return s.table.definition.Columns[s.table.positions[column]].MayHoldReferences
}

// partitionColumns divides the scan's columns by whether condition can read them.
func (s *Scan) partitionColumns(ctx *sql.Context, condition sql.Expression) (tested, untested []int) {
	var fields []int
	sql.Inspect(ctx, condition, func(_ *sql.Context, inspected sql.Expression) bool {
		switch inspected := inspected.(type) {
		case *expression.GetField:
			fields = append(fields, inspected.Index()-len(s.prefix))
		case *plan.Subquery:
			s.hasSubquery = true
		}
		return true
	})
	for _, column := range s.table.readColumns {
		if s.hasSubquery || slices.Contains(fields, column) {
			tested = append(tested, column)
		} else {
			untested = append(untested, column)
		}
	}
	return tested, untested
}

// Next implements sql.RowIter.
func (s *Scan) Next(ctx *sql.Context) (sql.Row, error) {
	for {
		if s.stepCount++; s.stepCount%cancellationCheckInterval == 1 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		key, values, err := s.readNext(ctx)
		if err != nil {
			if s.unansweredTable != nil {
				s.transaction.scopeReads.inexactTable = s.unansweredTable
			}
			return nil, err
		}
		if values == nil {
			continue
		}
		if s.locks != nil && s.locks.holdsRanges {
			if _, err := s.lockScannedRow(key); err != nil {
				return nil, s.cursor.tracked.discardIfFailed(err)
			}
		}
		if !s.matchesWholeValues(values) { // after the lock, since a change of the value can keep its entry
			continue
		}
		row, err := s.convertRow(ctx, values)
		isReturned := row != nil
		if isReturned && s.locks != nil && !s.locks.holdsRanges {
			isReturned, err = s.lockScannedRow(key)
		}
		if err == nil && s.verifiers != nil {
			err = s.verifySearches(ctx, values, isReturned)
		}
		if err != nil {
			return nil, err
		} else if !isReturned {
			continue
		}
		s.unansweredTable = nil
		if s.cursor != nil && s.cursor.tracked != nil {
			s.cursor.tracked.read.AddMatchedRow(key)
		}
		return row, nil
	}
}

// convertRow returns nil if the row fails the condition.
func (s *Scan) convertRow(ctx *sql.Context, values []value.Value) (sql.Row, error) {
	if s.row == nil {
		s.row = s.allocator.Allocate(len(s.prefix) + len(s.table.positions))
		copy(s.row, s.prefix)
	}
	row, columns := s.row, s.table.readColumns
	if s.eagerCondition != nil { // a row that fails it needs no lazy value
		if err := s.table.decodeColumns(row[len(s.prefix):], values, s.testedColumns); err != nil {
			return nil, err
		}
		if result, err := sql.EvaluateCondition(ctx, s.eagerCondition, row); err != nil || !sql.IsTrue(result) {
			return nil, err
		}
	}
	if s.condition != nil {
		if err := s.decodeColumns(ctx, row[len(s.prefix):], values, s.testedColumns); err != nil {
			return nil, err
		}
		if result, err := sql.EvaluateCondition(ctx, cmp.Or(s.lazyCondition, s.condition), row); err != nil || !sql.IsTrue(result) {
			return nil, err
		}
		columns = s.untestedColumns
	}
	s.row = nil
	if err := s.decodeColumns(ctx, row[len(s.prefix):], values, columns); err != nil {
		return nil, err
	}
	return row, nil
}

// readNext returns the next row, or nil values after a step that found none.
func (s *Scan) readNext(ctx *sql.Context) (key []byte, values []value.Value, err error) {
	if s.isInRange {
		key, values, err = s.cursor.readRow()
		if s.isInRange = values != nil; s.isInRange && s.skip.remainingCount > 0 {
			s.skipDuplicates(values)
		}
		return key, values, err
	}
	if len(s.remaining) == 0 || s.cursor != nil && s.cursor.isClosed {
		return nil, nil, io.EOF
	}
	s.current, s.remaining = s.remaining[0], s.remaining[1:]
	isRowKey := s.current.isPoint && s.index == s.table.definition.Primary
	if s.cursor == nil {
		if s.cursor, err = s.transaction.acquireCursor(ctx, s.source, s.table, s.index); err != nil {
			return nil, nil, err
		}
		if !isRowKey || len(s.remaining) > 0 {
			s.cursor.HideLaterWrites()
		}
	}
	s.cursor.endRange()
	if s.startTracking(isRowKey); isRowKey {
		if values, err = s.cursor.Get(s.current.Lower); err == nil {
			err = s.cursor.tracked.extendRange(nil, values != nil)
		}
		return s.current.Lower, values, err
	}
	s.cursor.SetRange(s.current.KeyRange)
	s.isInRange = true
	return nil, nil, nil
}

func (s *Scan) matchesWholeValues(values []value.Value) bool {
	for ordinal, expected := range s.current.wholeValues {
		position := s.index.Positions[ordinal]
		if !bytes.Equal(s.table.definition.Columns[position].Type.AppendKey(nil, values[position]), expected) {
			return false
		}
	}
	return true
}

// Close implements sql.RowIter.
func (s *Scan) Close(*sql.Context) error {
	if s.cursor != nil {
		s.transaction.releaseCursor(s.cursor)
	}
	s.cursor, s.isInRange, s.remaining = nil, false, nil
	return nil
}
