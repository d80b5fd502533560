package backend

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// maxReadRowCount bounds the rows that a session remembers having read.
const maxReadRowCount = 4096

// readNumbers holds the numbers that a session's queries have read. An application can compute a later constant from one.
type readNumbers struct {
	byTable  map[commit.TableID]*tableReads
	rowCount int
}

// readColumn is a key of Provider.readColumns.
type readColumn struct {
	table  commit.TableID
	column commit.ColumnID
}

// wasRead reports whether a query has read the column since the process started. With a connection pool, another session writes the result.
func (p *Provider) wasRead(table *schema.Table, column *schema.Column) bool {
	_, isFound := p.readColumns.Load(readColumn{table.ID, column.ID})
	return isFound
}

type tableReads struct {
	columns []commit.ColumnID
	// keyHashes is nil once the session's rows exceed maxReadRowCount, and then stands for every row.
	keyHashes map[uint64]struct{}
}

// isQuantity reports whether the column at position holds numbers that identify no row and are no flags.
func isQuantity(table *schema.Table, position int) bool {
	columnType := table.Columns[position].Type.GetSQLType()
	isNumber := types.IsInteger(columnType) && !types.IsBoolean(columnType) || types.IsFloat(columnType) || types.IsDecimal(columnType)
	return isNumber && table.Columns[position].IsStored && !slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
		return slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], position)
	})
}

// addColumns returns the entry to which a scan of scanned must add its rows, or nil if it reads no quantity.
func (r *readNumbers) addColumns(scanned *table, provider *Provider) (reads *tableReads) {
	definition := scanned.definition
	for _, position := range scanned.quantityPositions {
		if !slices.ContainsFunc(scanned.readPositions, func(readPosition int) bool {
			return isComputedFrom(definition, definition.Columns[readPosition], definition.Columns[position])
		}) {
			continue
		}
		if reads = r.byTable[definition.ID]; reads == nil {
			reads = &tableReads{keyHashes: map[uint64]struct{}{}}
			r.byTable[definition.ID] = reads
		}
		if id := definition.Columns[position].ID; !slices.Contains(reads.columns, id) {
			reads.columns = append(reads.columns, id)
			provider.readColumns.Store(readColumn{definition.ID, id}, struct{}{})
		}
	}
	return reads
}

func (r *readNumbers) addRow(reads *tableReads, key []byte) {
	if reads == nil || reads.keyHashes == nil {
		return
	}
	earlierCount := len(reads.keyHashes)
	reads.keyHashes[xxhash.Sum64(key)] = struct{}{}
	if r.rowCount += len(reads.keyHashes) - earlierCount; r.rowCount > maxReadRowCount {
		r.rowCount, reads.keyHashes = r.rowCount-len(reads.keyHashes), nil
	}
}

// listColumns returns the columns that were read of the row at key. rowExists is false for an inserted row.
func (r *readNumbers) listColumns(table commit.TableID, key []byte, rowExists bool) []commit.ColumnID {
	reads := r.byTable[table]
	if reads == nil {
		return nil
	} else if _, isRead := reads.keyHashes[xxhash.Sum64(key)]; isRead || reads.keyHashes == nil && rowExists {
		return reads.columns
	}
	return nil
}
