package kv

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// partitionBits is the number of leading bits of an ID that divide the rows, and the indexes, into partitions.
	partitionBits = 3
	// A database below defaultMinPartitionedBytes compacts L0 in one part, so partitions would only multiply its files.
	defaultMinPartitionedBytes = 100 << 20
)

func (d *DB) isPartitioned() bool {
	topBytes, lowerBytes := d.Disk.MeasureLevels()
	return topBytes+lowerBytes >= d.minPartitionedBytes
}

// getPartitionEnd returns the first two bytes of the first Pebble key after the partition of a space.
//
// No new table of a large database spans two partitions. Pebble compacts L0 in parts of about 100 MB,
// and without common boundaries, several of those rewrite the same tables of the base level.
// Log bodies and large values have their own partitions, so that no write to a neighbouring space rewrites them.
func (s Space) getPartitionEnd() uint16 {
	if s.Kind == KindIndex || s.Kind == KindRow {
		return uint16(s.Kind)<<8 + uint16(s.ID>>56|0xff>>partitionBits) + 1
	}
	for _, nextKind := range []byte{BodySpace.Kind, BodySpace.Kind + 1, KindArchive, KindIndex, KindRow, KindLargeValue, KindLargeValue + 1} {
		if s.Kind < nextKind {
			return uint16(nextKind) << 8
		}
	}
	return 0xffff
}

// findPartitionEnd is a pebble.SpanPolicyFunc.
func (d *DB) findPartitionEnd(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if !d.isPartitioned() {
		return pebble.SpanPolicy{}, nil, nil
	}
	var prefix [SpacePrefixLength]byte
	copy(prefix[:], startKey)
	end := Space{prefix[0], binary.BigEndian.Uint64(prefix[1:])}.getPartitionEnd()
	return pebble.SpanPolicy{}, binary.BigEndian.AppendUint16(nil, end), nil
}

// CanHold reports whether target is in the partition of the table's first writes.
func (w *TableWriter) CanHold(target Space) bool {
	return len(w.Ranges) == 0 || w.Ranges[0].target.getPartitionEnd() == target.getPartitionEnd()
}
