package backend

import (
	"meshdb/internal/model/value"
)

const (
	// readAheadThreshold is the number of rows of one range after which a scan is likely to go on.
	readAheadThreshold = 1024
	// A reader holds at most batchCount batches, each of which ends at either limit.
	batchCount       = 4
	maxBatchRowCount = 512
	maxBatchBytes    = 128 << 10
)

// readAhead reads the rest of an iterator's range on another goroutine, while the session converts and processes the
// earlier rows. Nothing else may use the iterator until stop returns. The iterator must hide later writes.
type readAhead struct {
	positions []int // of the values that are copied
	// filled is closed when the goroutine ends. Each channel can hold every batch, so no send blocks.
	filled, empty chan *rowBatch
	stopped       chan struct{}

	current  *rowBatch
	endIndex int // in current.ends, of the next row's key
	offset   int // in current.data, of the same
	values   []value.Value
}

// rowBatch holds the key and the copied values of each row.
type rowBatch struct {
	data []byte
	ends []int
}

func startReadAhead(rows rowIterator, positions []int, columnCount int) *readAhead {
	r := &readAhead{
		positions: positions, filled: make(chan *rowBatch, batchCount), empty: make(chan *rowBatch, batchCount), stopped: make(chan struct{}),
		current: new(rowBatch), values: make([]value.Value, columnCount),
	}
	for range batchCount - 1 {
		r.empty <- new(rowBatch)
	}
	go r.fillBatches(rows)
	return r
}

func (r *readAhead) fillBatches(rows rowIterator) {
	defer close(r.filled)
	for hasMore := true; hasMore; {
		select {
		case <-r.stopped:
			return
		case batch := <-r.empty:
			hasMore = batch.readRows(rows, r.positions)
			r.filled <- batch
		}
	}
}

// readRows returns false at the end of the range.
func (b *rowBatch) readRows(rows rowIterator, positions []int) bool {
	data, ends, hasMore := b.data[:0], b.ends[:0], true
	for rowCount := 0; rowCount < maxBatchRowCount && len(data) < maxBatchBytes; rowCount++ {
		if hasMore = rows.Next(); !hasMore {
			break
		}
		data = append(data, rows.GetKey()...)
		ends = append(ends, len(data))
		for _, position := range positions {
			data = append(data, rows.GetValues()[position]...)
			ends = append(ends, len(data))
		}
	}
	b.data, b.ends = data, ends
	return hasMore
}

// readRow returns nil values at the end of the range. The results are valid until the next call.
func (r *readAhead) readRow() (key []byte, values []value.Value) {
	for r.endIndex == len(r.current.ends) {
		next, isOpen := <-r.filled
		if !isOpen {
			return nil, nil
		}
		r.empty <- r.current
		r.current, r.endIndex, r.offset = next, 0, 0
	}
	key = r.readField()
	for _, position := range r.positions {
		r.values[position] = r.readField()
	}
	return key, r.values
}

func (r *readAhead) readField() []byte {
	start := r.offset
	r.offset = r.current.ends[r.endIndex]
	r.endIndex++
	return r.current.data[start:r.offset]
}

// stop waits for the goroutine to end.
func (r *readAhead) stop() {
	close(r.stopped)
	for range r.filled {
		continue // discards the unread batches
	}
}
