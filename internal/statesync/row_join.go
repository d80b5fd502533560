package statesync

import (
	"bytes"
	"errors"
	"fmt"

	"meshdb/internal/causal"
	"meshdb/internal/concurrent"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/snapshot"
	"meshdb/internal/store"
)

// rowJoin runs a snapshot's rows through a derive.SteppedFold, one step per frame.
type rowJoin struct {
	*derive.SteppedFold
	job                 *store.MergeJob
	superseded          *kv.Spill // receives the entries of kv.KindSuperseded
	catalog             *schema.Catalog
	localSet, remoteSet causal.Coverage
	previous            snapshot.RowBlock // only Table and LastKey are set
	rowCount            int64
}

// addBlocks adds the row blocks of one frame.
func (r *rowJoin) addBlocks(blocks []snapshot.RowBlock) error {
	if len(blocks) == 0 {
		return nil
	}
	tasks := make([]derive.FoldTask, len(blocks))
	for index, block := range blocks {
		table := r.catalog.Tables[block.Table]
		if table == nil || block.Table < r.previous.Table ||
			block.Table == r.previous.Table && bytes.Compare(block.FirstKey, r.previous.LastKey) <= 0 {
			return fmt.Errorf("%w: table %016x is unknown, or its rows are out of order", snapshot.ErrInvalid, uint64(block.Table))
		}
		r.previous, r.rowCount = snapshot.RowBlock{Table: block.Table, LastKey: block.LastKey}, r.rowCount+int64(block.RowCount)
		tasks[index] = derive.FoldTask{Table: table, Run: func(updater *derive.RowUpdater) error { return r.joinBlock(updater, &block) }}
	}
	return r.StartStep(derive.NewFoldStep(tasks))
}

func (r *rowJoin) joinBlock(updater *derive.RowUpdater, block *snapshot.RowBlock) error {
	gap, editor := r.job.Admission.AddedGap, newSupersededEditor(r.job.Base, updater)
	err := block.Decode(func(key []byte, delta *merge.RowDelta) error {
		if gap == nil || !gap.LacksRowHistory || len(gap.Ranges) == 0 {
			return updater.EditRow(key, func(row *merge.Row) error { return row.Join(delta, r.localSet, r.remoteSet) })
		}
		return editor.editRow(key, func(row, superseded *merge.Row) error {
			return row.JoinDeferred(delta, r.localSet, r.remoteSet, superseded, gap.Contains)
		})
	})
	if kv.CloseCursor(editor.stored, &err); err == nil {
		writes := kv.Layer{}
		writes.AddRun(kv.GetSupersededSpace(block.Table), &editor.changes)
		err = r.superseded.AddLayer(concurrent.Pool{Context: r.job.Pool.Context, Size: 1}, writes)
	}
	if errors.Is(err, snapshot.ErrInvalidBlock) || errors.Is(err, merge.ErrInvalidDelta) ||
		errors.Is(err, merge.ErrMalformedKey) && !errors.Is(err, kv.ErrCorrupt) {
		return markInvalidSnapshot(err)
	}
	return err
}
