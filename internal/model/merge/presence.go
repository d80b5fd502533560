package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A presence value is one of the two below. If the primary key cannot be recovered from its encoding,
// as under a case-insensitive collation, it is instead a binary string: one of the two, followed by the
// key's values as the author spelled them. A moveRecord, if the key has one, precedes both in that string.
var (
	presenceLive    = value.FromInteger(0)
	presenceDeleted = value.Null
)

// splitPresence returns a presence value's state and the key values that follow it.
func splitPresence(presence value.Value) (isDeleted bool, spelling []byte) {
	if presence[0] != value.TagBytes {
		return presence.IsNull(), nil
	}
	payload := presence.GetPayload()[len(getMoveRecord(presence)):]
	stateLength := value.GetLength(payload)
	if stateLength < 0 {
		return false, nil
	}
	return value.Value(payload).IsNull(), payload[stateLength:]
}

// joinPresence returns the presence value with the given parts, of which move and spelling can be empty.
func joinPresence(move moveRecord, isDeleted bool, spelling []byte) value.Value {
	state := presenceLive
	if isDeleted {
		state = presenceDeleted
	}
	if len(move)+len(spelling) == 0 {
		return state
	}
	return value.FromBytes(slices.Concat([]byte(move), state, spelling))
}

// changePresence returns presence with the state isDeleted, for the row of the given generation. A live row has
// not moved, so it loses a record of its own move.
func changePresence(presence value.Value, isDeleted bool, generation uint32) value.Value {
	move := getMoveRecord(presence)
	if !isDeleted && move.getDestination(generation) != nil {
		move = nil
	}
	_, spelling := splitPresence(presence)
	return joinPresence(move, isDeleted, spelling)
}

// encodeSpelling returns the values of the primary key in values that its encoding does not preserve.
func encodeSpelling(table *schema.Table, values []value.Value) (spelling []byte) {
	for _, position := range table.Primary.Positions {
		if !table.Columns[position].Type.HasReversibleKey() {
			spelling = append(spelling, values[position]...)
		}
	}
	return spelling
}

// IsDeletion reports whether v, a presence version, is `deleted` at any priority.
func (v *Version) IsDeletion() bool {
	isDeleted, _ := splitPresence(v.Value)
	return isDeleted
}

func (v *Version) isEffectiveDeletion() bool { return v.Priority != commit.Pending && v.IsDeletion() }

// GetPresence returns the presence register.
func (r *Row) GetPresence() []Version {
	return r.Versions[:r.findRegisterEnd(0, commit.PresenceColumn)]
}

// GetGeneration returns the generation of the latest row that has held the key.
func (r *Row) GetGeneration() uint32 {
	if len(r.Versions) == 0 {
		return 0
	}
	return r.Versions[0].Generation
}

// IsDeleted reports whether the row has an effective deletion, which hides it from every concurrent write. That of an earlier row
// need not count; see earlier_removal.go.
func (r *Row) IsDeleted() bool {
	presence := r.GetPresence()
	for index := range presence {
		if presence[index].isEffectiveDeletion() {
			return index == 0 || r.hasDeletionFrom(r.getFirstGeneration())
		}
	}
	return false
}

// IsShown reports whether the row is in its table.
func (r *Row) IsShown() bool { return len(r.GetPresence()) > 0 && !r.IsDeleted() }

// ListDeletions returns the commits whose deletions hide the row.
func (r *Row) ListDeletions() (deletions []causal.Dot) {
	for _, version := range r.GetPresence() {
		if version.isEffectiveDeletion() {
			deletions = append(deletions, version.Dot)
		}
	}
	return deletions
}
