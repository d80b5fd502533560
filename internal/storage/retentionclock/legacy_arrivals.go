package retentionclock

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/kv"
)

// AddArrivalTimes migrates the arrival records of format 1, which have no wall time, to the latest possible one.
func AddArrivalTimes(database *kv.DB, batch *pebble.Batch, now time.Time) error {
	stored, err := kv.GetValue(database, kv.AgeKey)
	if err != nil {
		return err
	}
	decoder := wire.NewReader(stored)
	storeAge := time.Duration(decoder.ReadUint64())
	return kv.State{Snapshot: database}.ScanPrefix(kv.ArrivalSpace, nil, func(key, encoded []byte) error {
		age := time.Duration(binary.BigEndian.Uint64(key))
		return batch.Set(getArrivalKey(age), appendArrivalTime(slices.Clone(encoded), now.Add(age-storeAge)), nil)
	})
}
