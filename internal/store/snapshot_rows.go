package store

import (
	"bytes"
	"errors"
	"fmt"

	"meshdb/internal/causal"
	"meshdb/internal/merge"
	"meshdb/internal/snapshot"
)

// rowJoin runs a snapshot's rows through a steppedFold, one step per frame.
type rowJoin struct {
	*steppedFold
	localSet, remoteSet causal.Coverage
	previous            snapshot.RowBlock // only Table and LastKey are set
	rowCount            int64
}

// addBlocks adds the row blocks of one frame.
func (r *rowJoin) addBlocks(blocks []snapshot.RowBlock) error {
	if len(blocks) == 0 {
		return nil
	}
	tasks := make([]foldTask, len(blocks))
	for index, block := range blocks {
		table := r.job.result.after.catalog.Tables[block.Table]
		if table == nil || block.Table < r.previous.Table ||
			block.Table == r.previous.Table && bytes.Compare(block.FirstKey, r.previous.LastKey) <= 0 {
			return fmt.Errorf("%w: table %016x is unknown, or its rows are out of order", ErrInvalidSnapshot, uint64(block.Table))
		}
		r.previous, r.rowCount = snapshot.RowBlock{Table: block.Table, LastKey: block.LastKey}, r.rowCount+int64(block.RowCount)
		tasks[index] = foldTask{table, func(updater *rowUpdater) error { return r.joinBlock(updater, &block) }}
	}
	return r.startStep(newFoldStep(tasks))
}

func (r *rowJoin) joinBlock(updater *rowUpdater, block *snapshot.RowBlock) error {
	err := block.Decode(func(key []byte, delta *merge.RowDelta) error {
		return updater.editRow(key, func(row *merge.Row) error { return row.Join(delta, r.localSet, r.remoteSet) })
	})
	if errors.Is(err, snapshot.ErrInvalidBlock) || errors.Is(err, merge.ErrInvalidDelta) ||
		errors.Is(err, merge.ErrMalformedKey) && !errors.Is(err, ErrCorrupt) {
		return markInvalidSnapshot(err)
	}
	return err
}
