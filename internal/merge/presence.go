package merge

import (
	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// A presence value is one of the two below. If the primary key cannot be recovered from its encoding,
// as under a case-insensitive collation, it is instead a binary string: one of the two, followed by the
// key's values as the author spelled them.
var (
	presenceLive    = value.FromInteger(0)
	presenceDeleted = value.Null
)

// splitPresence returns a presence value's state and the key values that follow it.
func splitPresence(presence value.Value) (isDeleted bool, spelling []byte) {
	if presence[0] != value.TagBytes {
		return presence.IsNull(), nil
	}
	payload := presence.GetPayload()
	stateLength := value.GetLength(payload)
	if stateLength < 0 {
		return false, nil
	}
	return value.Value(payload).IsNull(), payload[stateLength:]
}

// encodePresence returns the presence value for a row whose primary key is in values.
func encodePresence(table *schema.Table, values []value.Value, isDeleted bool) value.Value {
	state := presenceLive
	if isDeleted {
		state = presenceDeleted
	}
	var payload []byte
	for _, position := range table.Primary.Positions {
		if !table.Columns[position].Type.HasReversibleKey() {
			if payload == nil {
				payload = append(payload, state...)
			}
			payload = append(payload, values[position]...)
		}
	}
	if payload == nil {
		return state
	}
	return value.FromBytes(payload)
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

// IsDeleted reports whether the row has an effective deletion, which hides it from every concurrent write.
func (r *Row) IsDeleted() bool {
	presence := r.GetPresence()
	for index := range presence {
		if presence[index].Priority != commit.Pending && presence[index].IsDeletion() {
			return true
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
