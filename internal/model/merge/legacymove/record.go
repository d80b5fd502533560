// Package legacymove reads the primary key updates of formats 2 and 3, which it calls moves. A move deleted its row, left a Record
// under the old key, and wrote a copy, its arrival, under the new key. Late commits address that copy, so no upgrade can rewrite it.
//
// The package is frozen: its results for the commits of those formats are part of what their stores show. Only NewUncertainRecord makes a new Record.
package legacymove

import (
	"encoding/binary"
	"hash/crc32"

	"meshdb/internal/model/value"
)

// Record is the last move that took a row away from a key: a binary string of a varint, whose low 32
// bits are the row's generation, and its new key. Later presence versions of the old key repeat it, so concurrent
// versions differ in it if their authors disagree on where a row went, even after the key has passed to another row.
type Record value.Value

const (
	// flagCopied says that a copy of the row was shown under the old key after the move. The record then is not about that
	// copy, but still differs from that of a deletion which had not seen the move.
	flagCopied = 1 << 32
	// The bits from checksumShift on hold a checksum of the key's previous record, which is zero without one. Equal
	// moves of a later row therefore do not hide a disagreement about an earlier one.
	checksumShift = 33
)

// ReadRecord returns the record in a presence value, or nil.
func ReadRecord(presence value.Value) Record {
	if presence[0] != value.TagBytes {
		return nil
	}
	payload := presence.GetPayload()
	if len(payload) == 0 || payload[0] != value.TagBytes {
		return nil
	}
	return payload[:max(0, value.GetLength(payload))]
}

func encodeRecord(header uint64, destination []byte) Record {
	return Record(value.FromBytes(append(binary.AppendUvarint(nil, header), destination...)))
}

func (r Record) decode() (header uint64, destination []byte) {
	if len(r) == 0 {
		return 0, nil
	}
	payload := value.Value(r).GetPayload()
	number, length := binary.Uvarint(payload)
	if length <= 0 {
		return 0, nil
	}
	return number, payload[length:]
}

// isPreviousOf reports whether header is that of the record which followed r. r can be empty.
func (r Record) isPreviousOf(header uint64) bool {
	return (uint64(crc32.ChecksumIEEE(r))<<checksumShift)>>checksumShift == header>>checksumShift
}

// GetDestination returns the new key of the row of the given generation, or nil if the record is not about it.
func (r Record) GetDestination(generation uint32) []byte {
	if header, destination := r.decode(); uint32(header) == generation && header&flagCopied == 0 {
		return destination
	}
	return nil
}

// IsAboutRow reports whether r records a move of the row with the given generation, with or without flagCopied.
func (r Record) IsAboutRow(generation uint32) bool {
	header, destination := r.decode()
	return len(destination) > 0 && uint32(header) == generation
}

// MarkCopied returns r with flagCopied, if it is about the row with the given generation.
func (r Record) MarkCopied(generation uint32) Record {
	if header, destination := r.decode(); r.GetDestination(generation) != nil {
		return encodeRecord(header|flagCopied, destination)
	}
	return r
}

// NewUncertainRecord returns the record for a deletion of generation zero that can have been a move to destination, which can be empty. It follows
// no other record, so it competes with each concurrent deletion and suppresses nothing.
func NewUncertainRecord(destination []byte) Record {
	return encodeRecord(1<<checksumShift, destination)
}
