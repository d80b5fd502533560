package merge

import (
	"encoding/binary"
	"hash/crc32"

	"meshdb/internal/model/value"
)

// moveRecord is the last primary key update that took a row away from a key: a binary string of a varint, whose low 32
// bits are the row's generation, and its new key. Later presence versions of the old key repeat it, so concurrent
// versions differ in it if their authors disagree on where a row went, even after the key has passed to another row.
type moveRecord value.Value

const (
	// flagCopied says that a copy of the row was shown under the old key after the move. The record then is not about that
	// copy, but still differs from that of a deletion which had not seen the move.
	flagCopied = 1 << 32
	// The bits from checksumShift on hold a checksum of the key's previous record, which is zero without one. Equal
	// moves of a later row therefore do not hide a disagreement about an earlier one.
	checksumShift = 33
)

// addMove returns the record that follows m, which can be empty.
func (m moveRecord) addMove(generation uint32, destination []byte) moveRecord {
	return encodeMoveRecord(uint64(crc32.ChecksumIEEE(m))<<checksumShift|uint64(generation), destination)
}

// isPreviousOf reports whether header is that of a result of m.addMove.
func (m moveRecord) isPreviousOf(header uint64) bool {
	return (uint64(crc32.ChecksumIEEE(m))<<checksumShift)>>checksumShift == header>>checksumShift
}

func (m moveRecord) markCopied() moveRecord {
	header, destination := m.decode()
	return encodeMoveRecord(header|flagCopied, destination)
}

func encodeMoveRecord(header uint64, destination []byte) moveRecord {
	return moveRecord(value.FromBytes(append(binary.AppendUvarint(nil, header), destination...)))
}

// getMoveRecord returns the record in a presence value, or nil.
func getMoveRecord(presence value.Value) moveRecord {
	if presence[0] != value.TagBytes {
		return nil
	}
	payload := presence.GetPayload()
	if len(payload) == 0 || payload[0] != value.TagBytes {
		return nil
	}
	return payload[:max(0, value.GetLength(payload))]
}

func (m moveRecord) decode() (header uint64, destination []byte) {
	if len(m) == 0 {
		return 0, nil
	}
	payload := value.Value(m).GetPayload()
	number, length := binary.Uvarint(payload)
	if length <= 0 {
		return 0, nil
	}
	return number, payload[length:]
}

// getDestination returns the new key of the row of the given generation, or nil if the record is not about it.
func (m moveRecord) getDestination(generation uint32) []byte {
	if header, destination := m.decode(); uint32(header) == generation && header&flagCopied == 0 {
		return destination
	}
	return nil
}

// isAboutRowAfter reports whether the row that moved held the key after the row of the given generation.
func (m moveRecord) isAboutRowAfter(generation uint32) bool {
	header, _ := m.decode()
	return uint32(header) > generation
}

// replaceMoveRecord returns a presence value with another record.
func replaceMoveRecord(presence value.Value, move moveRecord) value.Value {
	isDeleted, spelling := splitPresence(presence)
	return joinPresence(move, isDeleted, spelling)
}

// markMoveCopied returns presence with flagCopied, if it records the move of the row with the given generation.
func markMoveCopied(presence value.Value, generation uint32) value.Value {
	if move := getMoveRecord(presence); move.getDestination(generation) != nil {
		return replaceMoveRecord(presence, move.markCopied())
	}
	return presence
}

// GetMove returns the row's new key if v, a presence version, is the deletion of a primary key update, or else nil.
func (v *Version) GetMove() []byte { return getMoveRecord(v.Value).getDestination(v.Generation) }
