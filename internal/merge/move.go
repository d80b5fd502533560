package merge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/value"
)

// moveRecord is the last primary key update that took a row away from a key: a binary string of the row's generation
// and its new key. Later presence versions of the old key repeat it, so concurrent versions differ in it if their
// authors disagree on where a row went, even after the key has passed to another row.
type moveRecord value.Value

func newMoveRecord(generation uint32, destination []byte) moveRecord {
	return moveRecord(value.FromBytes(append(binary.AppendUvarint(nil, uint64(generation)), destination...)))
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

func (m moveRecord) decode() (generation uint32, destination []byte) {
	if len(m) == 0 {
		return 0, nil
	}
	payload := value.Value(m).GetPayload()
	number, length := binary.Uvarint(payload)
	if length <= 0 {
		return 0, nil
	}
	return uint32(number), payload[length:]
}

// getDestination returns the new key of the row of the given generation, or nil if the record is not about it.
func (m moveRecord) getDestination(generation uint32) []byte {
	if moved, destination := m.decode(); moved == generation {
		return destination
	}
	return nil
}

// GetMove returns the row's new key if v, a presence version, is the deletion of a primary key update, or else nil.
func (v *Version) GetMove() []byte { return getMoveRecord(v.Value).getDestination(v.Generation) }

// GetLastMove returns the new key of the last row that left the key as the author of v, a presence version, knew it.
func (v *Version) GetLastMove() []byte {
	_, destination := getMoveRecord(v.Value).decode()
	return destination
}

// HasCompetingMoves reports whether a primary key update is concurrent with a deletion, or with an update to another key.
func (r *Row) HasCompetingMoves() bool {
	presence := r.GetPresence()
	return len(presence) > 1 && slices.ContainsFunc(presence[1:], func(version Version) bool {
		return !bytes.Equal(getMoveRecord(version.Value), getMoveRecord(presence[0].Value))
	})
}

// keepCompetingMoves keeps open the conflict between the primary key updates of previous, the row's presence before
// a step that does not decide that conflict.
func (d *Draft) keepCompetingMoves(previous []Version) {
	if !(&Row{Versions: previous}).HasCompetingMoves() || d.row.HasCompetingMoves() {
		return
	}
	isDeleted := d.row.IsDeleted()
	for _, version := range previous {
		_, spelling := splitPresence(version.Value)
		version.Value = joinPresence(getMoveRecord(version.Value), isDeleted, spelling)
		d.proposePresence(version)
	}
}
