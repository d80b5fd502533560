package migration

import (
	"encoding/binary"
	"errors"
	"math"
	"unique"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
)

// locateEpochs gives each epoch its path and position. It ignores the locations that an interrupted run wrote, and computes the same again.
func locateEpochs(t *Target, completion *pebble.Batch) error {
	source, recordCount := kv.State{Snapshot: t.Database}, 0
	if err := source.ScanPrefix(kv.EpochSpace, nil, func(_, _ []byte) error { recordCount++; return nil }); err != nil {
		return err
	}
	records := make([]causal.LocatedRecord, 0, recordCount)
	err := epochstore.Reader{State: source}.ScanRecords(func(record causal.LocatedRecord) {
		record.Node = unique.Make(record.Node).Value()
		records = append(records, record)
	})
	if err != nil {
		return err
	}
	extension, err := causal.NewPaths(nil).Extend(func(causal.Epoch) *causal.LocatedRecord { return nil }, records, nil)
	if err != nil {
		return kv.MarkCorrupt(err)
	}
	err = t.writeInBatches(func(set epochstore.Setter) error {
		return errors.Join(epochstore.WriteRecords(extension, set), epochstore.WriteBlocks(extension, set))
	})
	// The list of all epochs under kv.CollectedKey only lets a collection skip rows, and the next one writes a commit set.
	return errors.Join(err, completion.Delete(kv.CollectedKey, nil), completion.Set(kv.UntrimmedKey, kv.EmptyValue, nil))
}

// writeInBatches durably commits the keys that write sets, in batches of bounded size.
func (t *Target) writeInBatches(write func(epochstore.Setter) error) error {
	const maxBatchBytes = 4 << 20
	pending := t.Database.NewBatch()
	defer pending.Close()
	commitPending := func() error {
		defer pending.Reset()
		return t.CommitDurably(func(batch *pebble.Batch) error { return batch.Apply(pending, nil) })
	}
	err := write(func(target kv.Space, key, value []byte) error {
		if err := pending.Set(target.GetKey(key), value, nil); err != nil || pending.Len() < min(maxBatchBytes, t.MaxBatchBytes) {
			return err
		}
		return commitPending()
	})
	if err != nil {
		return err
	}
	return commitPending()
}

// moveConfirmedEpochs moves the wholly confirmed epochs out of kv.UnconfirmedSpace, which each start reads.
func moveConfirmedEpochs(t *Target, batch *pebble.Batch) error {
	return kv.State{Snapshot: t.Database}.ScanPrefix(kv.UnconfirmedSpace, nil, func(key, confirmed []byte) error {
		if binary.BigEndian.Uint64(confirmed) != math.MaxUint64 {
			return nil
		}
		return errors.Join(batch.Delete(kv.UnconfirmedSpace.GetKey(key), nil), batch.Set(kv.ConfirmedSpace.GetKey(key), confirmed, nil))
	})
}
