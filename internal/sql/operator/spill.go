package operator

import (
	"io"
	"iter"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/storage/extsort"
)

// The parts of MemoryPool.MaxStatementBytes above which a grouping spills, and that the sorter of its spilled rows holds.
const spillThresholdDivisor, sorterDivisor = 4, 32

// spilledRows sorts rows by a key, in a temporary file. Rows with equal keys keep their order. Every addRow precedes the first readRow.
type spilledRows struct {
	sorter    *extsort.Sorter
	codec     rowCodec
	record    []byte
	memory    reservation
	byteCount int64 // charged to MemoryBudget.spilledBytes

	readRecord func() (key, record []byte, isValid bool)
	stopScan   func()
	scanErr    error
	// key and row are those that readRow has reached. row is nil after the last.
	key []byte
	row sql.Row
}

func newSpilledRows(ctx *sql.Context) (*spilledRows, error) {
	pool := getBudget(ctx).Pool
	sorterBytes := int(pool.MaxStatementBytes / sorterDivisor)
	created := &spilledRows{sorter: pool.NewSorter(sorterBytes)}
	return created, created.memory.addBytes(ctx, sorterBytes)
}

func (s *spilledRows) addRow(ctx *sql.Context, key []byte, row sql.Row) (err error) {
	retainedCount, budget := len(s.codec.retained), getBudget(ctx)
	s.record = s.codec.encodeRow(s.record, row)
	if len(s.codec.retained) > retainedCount {
		if err := s.memory.addBytes(ctx, EstimateRowBytes(s.codec.retained[retainedCount:])); err != nil {
			return err
		}
	}
	byteCount := int64(len(key) + len(s.record))
	if s.byteCount, budget.spilledBytes = s.byteCount+byteCount, budget.spilledBytes+byteCount; budget.spilledBytes > budget.Pool.MaxSpilledBytes {
		return mysql.NewSQLError(mysql.EROutOfSortMemory, "HY001",
			"the statement exceeds its limit of %d MiB of temporary files for grouping; select fewer rows or columns, or add an index", budget.Pool.MaxSpilledBytes>>20)
	}
	return s.sorter.AddRecord(key, s.record)
}

func (s *spilledRows) readRow() error {
	if s.readRecord == nil {
		s.readRecord, s.stopScan = iter.Pull2(func(yield func(key, record []byte) bool) {
			s.scanErr = s.sorter.ScanRecords(func(key, record []byte) error {
				if !yield(key, record) {
					return io.EOF
				}
				return nil
			})
		})
	}
	key, record, isValid := s.readRecord()
	if s.key, s.row = key, nil; !isValid {
		return s.scanErr
	}
	var err error
	s.row, err = s.codec.decodeRow(record)
	return err
}

// removeFile accepts a nil receiver.
func (s *spilledRows) removeFile(ctx *sql.Context) {
	if s == nil {
		return
	} else if s.stopScan != nil {
		s.stopScan()
	}
	s.sorter.Close()
	s.memory.releaseBytes(ctx)
	getBudget(ctx).spilledBytes -= s.byteCount
}
