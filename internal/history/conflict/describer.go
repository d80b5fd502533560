package conflict

import (
	"context"
	"runtime"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/store"
)

// taskConflictCount is large enough to amortize a task's row readers.
const taskConflictCount = 256

// conflictBatcher collects conflicts for readInParallel. The batches start at one conflict and double, so that a reader of the first
// few causes little work.
type conflictBatcher struct {
	handleBatch func([]*openConflict) error

	pending   []*openConflict
	batchSize int
}

func (b *conflictBatcher) add(open *openConflict) error {
	if b.pending = append(b.pending, open); len(b.pending) < b.batchSize {
		return nil
	}
	b.batchSize = min(2*len(b.pending), 4*runtime.GOMAXPROCS(0)*taskConflictCount)
	return b.flush()
}

// flush handles the conflicts that were added since the last flush.
func (b *conflictBatcher) flush() error {
	batch := b.pending
	b.pending = b.pending[:0]
	return b.handleBatch(batch)
}

// readInParallel calls read for each index below conflictCount.
func readInParallel(ctx context.Context, view *store.View, conflictCount int, read func(conflicts *reader, index int) error) error {
	return concurrent.RunOnAllCores(ctx, (conflictCount+taskConflictCount-1)/taskConflictCount, func(task int) (err error) {
		reader := newReader(view)
		defer reader.close()
		first := task * taskConflictCount
		for index := first; index < min(first+taskConflictCount, conflictCount) && err == nil; index++ {
			err = read(reader, index)
		}
		return err
	})
}

// scanBatches passes to handleBatch the conflicts that pass filter and are on the page of cursor.
func scanBatches(ctx context.Context, view *store.View, filter Filter, cursor *pageCursor, handleBatch func([]*openConflict) error) error {
	reader, batcher := newReader(view), conflictBatcher{handleBatch: handleBatch}
	defer reader.close()
	if err := reader.scanPage(ctx, filter, cursor, batcher.add); err != nil {
		return err
	}
	return batcher.flush()
}

// describer describes conflicts in parallel, and emits them in order.
type describer struct {
	ctx  context.Context
	view *store.View
	emit func(*openConflict, Conflict) error
}

// describePage emits the conflicts that pass filter and are on the page of cursor.
func (d *describer) describePage(filter Filter, cursor *pageCursor) error {
	return scanBatches(d.ctx, d.view, filter, cursor, func(batch []*openConflict) error {
		described := make([]Conflict, len(batch))
		err := readInParallel(d.ctx, d.view, len(batch), func(conflicts *reader, index int) (err error) {
			described[index], err = conflicts.describe(batch[index])
			return err
		})
		for index := 0; index < len(batch) && err == nil; index++ {
			err = d.emit(batch[index], described[index])
		}
		return err
	})
}
