package backend

import (
	"slices"
	"sync"
	"sync/atomic"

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
	// extendedTables has each table to which the session has added a column. An entry is true once a query has read that table since.
	extendedTables map[commit.TableID]bool
}

// nodeReads holds what the queries of all sessions have read of one table since the process started. With a connection pool, another session
// writes the result. It is safe for concurrent use, and can report a row that nobody has read.
type nodeReads struct {
	columns    sync.Map // has each commit.ColumnID
	keyBits    [keyBitCount / 64]atomic.Uint64
	hasAllRows atomic.Bool
}

const keyBitCount = 1 << 16

func (p *Provider) findNodeReads(table commit.TableID) *nodeReads {
	found, _ := p.nodeReads.Load(table)
	reads, _ := found.(*nodeReads)
	return reads
}

func (r *nodeReads) hasColumn(column commit.ColumnID) bool {
	if r == nil {
		return false
	}
	_, isFound := r.columns.Load(column)
	return isFound
}

func (r *nodeReads) hasRow(key []byte) bool {
	bit := xxhash.Sum64(key) % keyBitCount
	return r.hasAllRows.Load() || r.keyBits[bit/64].Load()&(1<<(bit%64)) != 0
}

type tableReads struct {
	node    *nodeReads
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
	if _, isExtended := r.extendedTables[definition.ID]; isExtended {
		r.extendedTables[definition.ID] = true
	}
	for _, position := range scanned.quantityPositions {
		if !slices.ContainsFunc(scanned.readPositions, func(readPosition int) bool {
			return isComputedFrom(definition, definition.Columns[readPosition], definition.Columns[position])
		}) {
			continue
		}
		if reads = r.byTable[definition.ID]; reads == nil {
			if provider.findNodeReads(definition.ID) == nil {
				provider.nodeReads.LoadOrStore(definition.ID, new(nodeReads))
			}
			reads = &tableReads{node: provider.findNodeReads(definition.ID), keyHashes: map[uint64]struct{}{}}
			r.byTable[definition.ID] = reads
		}
		if id := definition.Columns[position].ID; !slices.Contains(reads.columns, id) {
			reads.columns = append(reads.columns, id)
			reads.node.columns.Store(id, struct{}{})
		}
	}
	return reads
}

func (r *readNumbers) addRow(reads *tableReads, key []byte) {
	if reads == nil || reads.keyHashes == nil {
		return
	}
	earlierCount, hash := len(reads.keyHashes), xxhash.Sum64(key)
	if reads.keyHashes[hash] = struct{}{}; len(reads.keyHashes) > earlierCount {
		reads.node.keyBits[hash%keyBitCount/64].Or(1 << (hash % 64))
	}
	if r.rowCount += len(reads.keyHashes) - earlierCount; r.rowCount > maxReadRowCount {
		r.rowCount, reads.keyHashes = r.rowCount-len(reads.keyHashes), nil
		reads.node.hasAllRows.Store(true)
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
