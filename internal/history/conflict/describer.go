package conflict

import (
	"context"
	"runtime"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/store"
)

// describeTaskConflictCount is large enough to amortize a task's row readers.
const describeTaskConflictCount = 256

// describer describes conflicts in parallel batches, and emits them in order. The batches start at one conflict
// and double, so that a reader of the first few causes little work.
type describer struct {
	ctx  context.Context
	view *store.View
	emit func(*openConflict, Conflict) error

	pending   []*openConflict
	batchSize int
}

func (d *describer) add(open *openConflict) error {
	if d.pending = append(d.pending, open); len(d.pending) < d.batchSize {
		return nil
	}
	d.batchSize = min(2*len(d.pending), 4*runtime.GOMAXPROCS(0)*describeTaskConflictCount)
	return d.flush()
}

// flush emits the conflicts that were added since the last flush.
func (d *describer) flush() error {
	batch := d.pending
	d.pending = d.pending[:0]
	described := make([]Conflict, len(batch))
	taskCount := (len(batch) + describeTaskConflictCount - 1) / describeTaskConflictCount
	err := concurrent.RunOnAllCores(d.ctx, taskCount, func(task int) (err error) {
		reader := newReader(d.view)
		defer reader.close()
		first := task * describeTaskConflictCount
		for index := first; index < min(first+describeTaskConflictCount, len(batch)) && err == nil; index++ {
			described[index], err = reader.describe(batch[index])
		}
		return err
	})
	for index := 0; index < len(batch) && err == nil; index++ {
		err = d.emit(batch[index], described[index])
	}
	return err
}

// describePage emits the conflicts that pass filter and are on the page of cursor.
func (d *describer) describePage(filter Filter, cursor *pageCursor) error {
	reader := newReader(d.view)
	defer reader.close()
	if err := reader.scanPage(d.ctx, filter, cursor, d.add); err != nil {
		return err
	}
	return d.flush()
}
