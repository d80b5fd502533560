package merge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/value"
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

// recordWithdrawnMove applies after the step has superseded withdrawn, pending presence versions. If one gave the deleted
// row another key, the deletions record that copy. It can return there, and must then conflict with a late deletion.
func (d *Draft) recordWithdrawnMove(withdrawn []Version) {
	index := slices.IndexFunc(withdrawn, func(version Version) bool { return version.GetMove() != nil })
	if index < 0 || !d.row.IsDeleted() || d.row.hasDeleteConflict(d.table) {
		return
	}
	d.rewriteSelected(func(version *Version) bool { return !isColumn(version.Column) })
	for position, version := range d.row.GetPresence() {
		if version.GetMove() == nil {
			d.row.Versions[position].Value = replaceMoveRecord(version.Value, getMoveRecord(withdrawn[index].Value).markCopied())
		}
	}
}

// findMove returns the presence version that gave the row of the given generation another key, or nil. It skips a
// move that was undone.
func (t *Timeline) findMove(generation uint32) (move *Version) {
	presence := (&Row{Versions: t.listVersions()}).GetPresence()
	slices.SortStableFunc(presence, func(left, right Version) int { return cmp.Compare(left.Clock, right.Clock) })
	for _, version := range presence {
		if getMoveRecord(version.Value).getDestination(generation) != nil {
			move = cmp.Or(move, &version)
		} else if version.Generation == generation && version.Priority != commit.Pending && !version.IsDeletion() {
			move = nil
		}
	}
	return move
}

// FollowMoves makes the change record the last key of a row that the branch moved more than once, since a merge writes
// none of the keys in between. timeline is that of the change's key, and readTimeline returns the branch's for another.
func (c *BranchChange) FollowMoves(timeline *Timeline, readTimeline func(key []byte) (Timeline, error)) error {
	generation := c.Before.GetGeneration()
	if !c.Before.IsShown() || getMoveRecord(c.After.Versions[0].Value).getDestination(generation) == nil {
		return nil
	}
	var record moveRecord
	for move, moved := timeline.findMove(generation), generation; move != nil; {
		destination := bytes.Clone(getMoveRecord(move.Value).getDestination(moved))
		record = getMoveRecord(c.Before.Versions[0].Value).addMove(generation, destination)
		next, err := readTimeline(destination)
		if err != nil {
			return err
		}
		versions := next.listVersions()
		arrival := slices.IndexFunc(versions, func(version Version) bool { return version.Dot == move.Dot })
		if arrival < 0 {
			break
		}
		moved = versions[arrival].Generation
		// Each move is later than the one before it, so the loop ends.
		if later := next.findMove(moved); later != nil && later.Clock > move.Clock {
			move = later
		} else if move = nil; !next.row.IsShown() || next.row.GetGeneration() != moved && next.row.Versions[0].Origin.IsZero() {
			record = getMoveRecord(c.Before.Versions[0].Value) // the branch deleted the row in the end
		}
	}
	c.After = &Row{Versions: slices.Clone(c.After.Versions)}
	for index, version := range c.After.GetPresence() {
		if bytes.Equal(getMoveRecord(version.Value), getMoveRecord(timeline.row.Versions[0].Value)) {
			c.After.Versions[index].Value = replaceMoveRecord(version.Value, record)
		}
	}
	return nil
}
