package operator

import (
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/storage/extsort"
)

// MemoryPool bounds the estimated bytes of the rows that a node's running statements retain.
type MemoryPool struct {
	MaxStatementBytes, MaxTotalBytes int64
	// MaxSpilledBytes bounds the temporary files of one statement, which NewSorter creates.
	MaxSpilledBytes int64
	NewSorter       func(maxBytes int) *extsort.Sorter
	totalBytes      atomic.Int64
}

// budgetStepBytes is the unit in which a statement takes memory from its pool. The first is free, so a small
// statement never fails because of a large one.
const budgetStepBytes = 1 << 20

// MemoryBudget is the share of a MemoryPool that one session's statement holds. It is not safe for concurrent use.
type MemoryBudget struct {
	Pool                                 *MemoryPool
	usedBytes, pooledBytes, spilledBytes int64
	// delegatedNode is the node that go-mysql-server is about to build; see buildRetainingNode.
	delegatedNode sql.Node
	caches        []*CacheCharge
	// recursionTables holds the hash tables that the iterations of each running recursive query share.
	recursionTables map[*plan.HashLookup]*hashTable
}

// Session is what the sql.Session of every context given to this package must implement.
type Session interface{ GetMemoryBudget() *MemoryBudget }

func getBudget(ctx *sql.Context) *MemoryBudget { return ctx.Session.(Session).GetMemoryBudget() }

// Reset returns all memory to the pool, at the end of a statement.
func (b *MemoryBudget) Reset() {
	b.ReleaseCaches(0)
	b.recursionTables = nil
	if b.pooledBytes > 0 {
		b.Pool.totalBytes.Add(-b.pooledBytes)
	}
	b.usedBytes, b.pooledBytes, b.spilledBytes = 0, 0, 0
}

func (b *MemoryBudget) addBytes(byteCount int64) error {
	b.usedBytes += byteCount
	missingBytes := b.usedBytes - b.pooledBytes
	if missingBytes <= budgetStepBytes {
		return nil
	} else if b.usedBytes > b.Pool.MaxStatementBytes {
		return mysql.NewSQLError(mysql.EROutOfSortMemory, "HY001",
			"the statement exceeds its memory limit of %d MiB for sorting, joining and grouping; select fewer rows or columns, or add an index",
			b.Pool.MaxStatementBytes>>20)
	}
	if b.pooledBytes += missingBytes; b.Pool.totalBytes.Add(missingBytes) > b.Pool.MaxTotalBytes {
		return mysql.NewSQLError(mysql.EROutOfSortMemory, "HY001",
			"the running statements together exceed the node's memory limit of %d MiB; run this one again later", b.Pool.MaxTotalBytes>>20)
	}
	return nil
}

// shouldSpill reports whether an operator that holds byteCount should continue on disk.
func (b *MemoryBudget) shouldSpill(byteCount int64) bool {
	return byteCount > b.Pool.MaxStatementBytes/sorterDivisor &&
		(b.usedBytes > b.Pool.MaxStatementBytes/spillThresholdDivisor || b.Pool.totalBytes.Load() > b.Pool.MaxTotalBytes/2)
}

// reservation is the part of a MemoryBudget that one operator holds. Its zero value is empty.
type reservation struct{ byteCount int64 }

func (r *reservation) addBytes(ctx *sql.Context, byteCount int) error {
	r.byteCount += int64(byteCount)
	return getBudget(ctx).addBytes(int64(byteCount))
}

func (r *reservation) releaseBytes(ctx *sql.Context) {
	if r.byteCount > 0 {
		budget := getBudget(ctx)
		budget.usedBytes, r.byteCount = max(0, budget.usedBytes-r.byteCount), 0
	}
}

// The memory of a retained row or key besides its values, and of a value besides its variable-length content.
const entryOverheadBytes, valueOverheadBytes = 64, 32

// EstimateRowBytes returns the memory of a retained row.
func EstimateRowBytes(row []any) int {
	byteCount := entryOverheadBytes
	for _, element := range row {
		byteCount += estimateValueBytes(element)
	}
	return byteCount
}

func estimateValueBytes(element any) int {
	byteCount := valueOverheadBytes
	switch element := element.(type) {
	case nil:
		byteCount /= 2
	case string:
		byteCount += len(element)
	case []byte:
		byteCount += len(element)
	case types.JSONDocument:
		byteCount += estimateValueBytes(element.Val)
	case []any:
		byteCount += EstimateRowBytes(element)
	case map[string]any:
		for key, member := range element {
			byteCount += entryOverheadBytes + len(key) + estimateValueBytes(member)
		}
	}
	return byteCount
}
