package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// A skip scan seeks at most once for each rowsPerSkip rows of its table, which bounds its loss if most values are
// distinct. Any table allows minSkipCount seeks.
const rowsPerSkip, minSkipCount = 512, 16

// WithDistinctColumns returns a copy of a stored table whose scans can leave out any row that repeats an earlier one in
// the named columns. It returns nil unless those lead an index.
func WithDistinctColumns(original sql.Table, names []string) sql.IndexedTable {
	stored, isStored := original.(*table)
	if !isStored {
		return nil
	}
	var positions []int
	for _, name := range names {
		position := stored.columns.IndexOfColName(name)
		if !slices.Contains(stored.readPositions, position) { // a column of an outer query
			return nil
		}
		positions = append(positions, position)
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	for _, listed := range stored.indexes {
		index := listed.(*Index).definition
		hasDuplicates := len(index.Positions) > len(positions) || len(index.Positions) == len(positions) && !listed.IsUnique()
		if hasDuplicates && len(index.PrefixLengths) == 0 && slices.Equal(slices.Sorted(slices.Values(index.Positions[:len(positions)])), positions) {
			marked := *stored
			marked.distinctPrefix = indexPrefix{index, len(positions)}
			return &marked
		}
	}
	return nil
}

// indexPrefix is the first columnCount columns of index.
type indexPrefix struct {
	index       *schema.Index
	columnCount int
}

// skipScan is the state of a Scan that seeks from each value of its table's distinctPrefix to the next.
type skipScan struct {
	remainingCount int // of seeks; zero for any other scan
	// isUnordered is true if the plan asked for the table, and not for the order of the index.
	isUnordered bool
}

// startSkipScan makes s a skip scan if its table allows that. isUnordered is true if s has no lookup.
func (s *Scan) startSkipScan(isUnordered bool) {
	index, statement := s.table.distinctPrefix.index, &s.transaction.Statement
	// A write would see its own rows after a change to the table scan.
	if index != nil && (isUnordered || s.index == index) && statement.IsQuery && !statement.LocksRows && !s.transaction.locksInput(s.table) {
		rowCount := int(s.source.GetView().GetTableCounts(s.table.definition.ID).Rows)
		s.index, s.skip = index, skipScan{max(minSkipCount, rowCount/rowsPerSkip), isUnordered}
	}
}

// skipDuplicates moves the scan past the entries that share their distinctPrefix with values. After its last seek, a
// scan reads every further entry or, if it is unordered, the whole table.
func (s *Scan) skipDuplicates(values []value.Value) {
	var prefix []byte
	for _, position := range s.index.Positions[:s.table.distinctPrefix.columnCount] {
		prefix = s.table.definition.Columns[position].Type.AppendKey(prefix, values[position])
	}
	rest := keyRange{KeyRange: s.current.KeyRange}
	if rest.Reverse {
		rest.Upper = prefix
	} else {
		rest.Lower = store.GetPrefixRange(prefix).Upper
	}
	s.cursor.endRange()
	s.isInRange, s.remaining = false, slices.Insert(s.remaining, 0, rest)
	if s.skip.remainingCount--; s.skip.remainingCount == 0 && s.skip.isUnordered && s.index != s.table.definition.Primary {
		s.transaction.releaseCursor(s.cursor)
		s.cursor, s.index, s.remaining = nil, s.table.definition.Primary, []keyRange{{}}
	}
}
