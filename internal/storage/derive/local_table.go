package derive

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// LocalTableEpoch is in the stamp of each version of a node-local table, and of no commit.
const LocalTableEpoch = causal.Epoch(math.MaxUint64)

// ListReplicatedTables is ListTables without the node-local tables.
func ListReplicatedTables(catalog *schema.Catalog) []*schema.Table {
	return slices.DeleteFunc(ListTables(catalog), func(table *schema.Table) bool { return table.IsLocal })
}

// replaceLocalRow applies f.operation to a row of a node-local table. That is an insert which replaces the record, or a NULL presence
// which removes it, so such a table has no history. A repair orders a row's states by their clocks, so each exceeds the last, whatever the wall clock
// has done. It advances lastClock, which is zero for the first operation of a fold on the row.
func (f *RowUpdater) replaceLocalRow(record *merge.Record, applied stampedOperation, lastClock *causal.Clock) error {
	if applied.stamp.Dot.Epoch != LocalTableEpoch {
		return fmt.Errorf("%w: commit %s writes to a node-local table", ErrInvalidCommit, applied.stamp.Dot)
	}
	if len(record.Versions) > 0 {
		*lastClock = record.Versions[0].Clock
	} else if *lastClock == 0 {
		marker, err := f.base.Get(kv.GetLocalDeletionSpace(f.Table.ID), f.operation.Key)
		if *lastClock = DecodeDeletionClock(marker); err != nil {
			return err
		}
	}
	*lastClock = max(applied.stamp.Clock, *lastClock+1)
	if record.Reset(); !f.operation.Writes[0].Value.IsNull() {
		// A row's fingerprint and the keys of its large values derive from the dot, of whose sequence number 61 bits are stored.
		applied.stamp.Dot.Sequence, applied.stamp.Clock = xxhash.Sum64(applied.encoded)>>3|1, *lastClock
		record.Apply(&f.operation, applied.stamp)
	}
	return nil
}

// addDeletionMarker records when f.operation deleted its row. Only a repair reads that.
func (f *RowUpdater) addDeletionMarker(clock causal.Clock) {
	f.runs[localDeletionRun].Add(f.operation.Key, binary.BigEndian.AppendUint64(nil, uint64(clock)))
}

// DecodeDeletionClock takes a value of kv.KindLocalDeletion. It returns 0 for a missing or malformed one.
func DecodeDeletionClock(marker []byte) causal.Clock {
	if len(marker) != binary.Size(uint64(0)) {
		return 0
	}
	return causal.Clock(binary.BigEndian.Uint64(marker))
}
