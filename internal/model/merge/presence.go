package merge

import (
	"math"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A presence value is a state, or a binary string of these parts:
//
//	presence = [move record] state [key] [owner] spelling
//
// The state is an integer of PresenceFlag bits and, above them, the length of a deletion's range, which is zero if it is open. NULL stands for
// flagDeleted alone. The key is that of a deleted row, if it is not its birth key. The spelling is the key's values that its encoding
// does not preserve, as under a case-insensitive collation. The owner is a deletion's scope.Owner, which no merge rule reads.
type presenceValue struct {
	move          legacymove.Record
	flags         PresenceFlag
	rangeLength   uint32
	key, spelling []byte
	owner         []byte
}

// PresenceFlag is a property of a presence version. The numbers are part of the disk and wire formats.
type PresenceFlag uint16

const (
	// FlagTagged is on an insert whose Tag is not zero.
	FlagTagged PresenceFlag = 1 << iota
	// flagExact is on each version that formats 1 to 3 would read as hiding other rows than it does; see hidesEarlierRows.
	flagExact
	flagDeleted
	// FlagRowless is on a deletion whose author did not delete the row at the start of its range.
	FlagRowless
	flagHasKey
	// FlagFolded is on a deletion that replaces several others. Its history record has their origins.
	FlagFolded
	// FlagRepeated is on a further copy of a deletion that was in effect already.
	FlagRepeated
	// FlagDeletesCopy is on a deletion by the revert of a migration that can have copied the row, or of the row's separation.
	FlagDeletesCopy
	// FlagAffirmation is on a pending live version that is no insert; see Draft.Affirm.
	FlagAffirmation
	// FlagGeneratedKey is on an insert whose key its node generated. A concurrent insert of that key is another entity, even with equal values.
	FlagGeneratedKey
	// flagSalvaged is on an open deletion that a repair has committed again; see isSalvagedOriginal.
	flagSalvaged

	flagHasOwner PresenceFlag = 1 << 11

	rangeLengthShift = 12
)

// OpenRangeEnd is the end of a range that covers all later generations.
const OpenRangeEnd = math.MaxUint32

var (
	presenceLive    = value.FromInteger(0)
	presenceTagged  = value.FromInteger(int64(FlagTagged))
	presenceDeleted = value.Null
)

func decodePresence(encoded value.Value) (decoded presenceValue) {
	state := encoded
	if encoded[0] == value.TagBytes {
		decoded.move = legacymove.ReadRecord(encoded)
		payload := encoded.GetPayload()[len(decoded.move):]
		stateLength := value.GetLength(payload)
		if stateLength < 0 {
			return decoded
		}
		state, decoded.spelling = payload[:stateLength], payload[stateLength:]
	}
	if state.IsNull() {
		decoded.flags = flagDeleted
	} else if state[0] == value.TagInteger {
		number := state.GetInteger()
		decoded.flags, decoded.rangeLength = PresenceFlag(number&(1<<rangeLengthShift-1)), uint32(number>>rangeLengthShift)
	}
	if decoded.flags&flagHasKey != 0 {
		reader := wire.NewReader(decoded.spelling)
		decoded.key, decoded.spelling = reader.ReadBytes(), reader.Remaining()
	}
	if decoded.flags&flagHasOwner != 0 {
		reader := wire.NewReader(decoded.spelling)
		decoded.owner, decoded.spelling = reader.ReadBytes(), reader.Remaining()
	}
	return decoded
}

// GetOwner returns the encoded scope.Owner of v, or nil.
func (v *Version) GetOwner() []byte {
	if !v.HasFlag(flagHasOwner) {
		return nil
	}
	return decodePresence(v.Value).owner
}

// ReplaceOwner returns deletion, a presence value, with the given result of GetOwner.
func ReplaceOwner(deletion value.Value, owner []byte) value.Value {
	decoded := decodePresence(deletion)
	if decoded.owner == nil && owner == nil {
		return deletion
	}
	decoded.owner = owner
	return decoded.encode()
}

func (p presenceValue) encode() value.Value {
	var key []byte
	if p.flags &^= flagHasKey; p.key != nil {
		p.flags, key = p.flags|flagHasKey, wire.AppendBytes(nil, p.key)
	}
	if p.flags &^= flagHasOwner; p.owner != nil && p.flags&flagDeleted != 0 {
		p.flags, key = p.flags|flagHasOwner, wire.AppendBytes(key, p.owner)
	}
	if p.rangeLength > 0 {
		p.flags |= flagExact
	}
	var state value.Value
	switch p.flags {
	case 0:
		state = presenceLive
	case FlagTagged:
		state = presenceTagged
	case flagDeleted:
		state = presenceDeleted
	default:
		state = value.FromInteger(int64(p.rangeLength)<<rangeLengthShift | int64(p.flags))
	}
	if len(p.move)+len(key)+len(p.spelling) == 0 {
		return state
	}
	return value.FromBytes(slices.Concat([]byte(p.move), state, key, p.spelling))
}

// getPresenceFlags is decodePresence for the flags alone. It is fast for the usual values.
func getPresenceFlags(encoded value.Value) PresenceFlag {
	if len(encoded) == 2 && encoded[0] == value.TagInteger && encoded[1]&1 == 0 {
		return PresenceFlag(encoded[1] >> 1) // a zigzag varint
	}
	return decodePresence(encoded).flags
}

// splitPresence returns a presence value's state and spelling.
func splitPresence(presence value.Value) (isDeleted bool, spelling []byte) {
	decoded := decodePresence(presence)
	return decoded.flags&flagDeleted != 0, decoded.spelling
}

// HasFlag reports whether v is a presence version with one of flags.
func (v *Version) HasFlag(flags PresenceFlag) bool {
	return v.Column == commit.PresenceColumn && getPresenceFlags(v.Value)&flags != 0
}

// WithFlag returns v, a presence version, with flags set or cleared.
func (v Version) WithFlag(flags PresenceFlag, isSet bool) Version {
	decoded := decodePresence(v.Value)
	if decoded.flags &^= flags; isSet {
		decoded.flags |= flags
	}
	v.Value = decoded.encode()
	return v
}

// GetRangeEnd returns the generation after the last that v, a presence version, deletes. It is v.Generation unless v is an effective deletion.
func (v *Version) GetRangeEnd() uint32 {
	if !v.isEffectiveDeletion() {
		return v.Generation
	} else if length := decodePresence(v.Value).rangeLength; length > 0 {
		return v.Generation + length
	}
	return OpenRangeEnd
}

// Covers reports whether v is a presence version whose range has the given generation. A pending deletion has no range.
func (v *Version) Covers(generation uint32) bool {
	if generation < v.Generation {
		return v.hidesEarlierRows()
	}
	return v.Column == commit.PresenceColumn && generation < v.GetRangeEnd()
}

// WithRange returns v, a presence version, as a deletion of the generations from start up to and excluding end.
func (v Version) WithRange(start, end uint32) Version {
	decoded := decodePresence(v.Value)
	if decoded.flags, decoded.rangeLength = decoded.flags&^(FlagTagged|FlagAffirmation|FlagGeneratedKey)|flagDeleted, end-start; end == OpenRangeEnd {
		decoded.rangeLength = 0
	}
	if start > 0 {
		decoded.flags |= flagExact
	}
	if start != v.Generation {
		decoded.flags, decoded.key, decoded.owner, v.IsComputed = decoded.flags|FlagRowless, nil, nil, false
		v.Marks = commit.NewMarks(v.getMarks().SelectSubject(legacymove.DepartureSubject))
	}
	v.Generation, v.Value = start, decoded.encode()
	return v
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
func (v *Version) IsDeletion() bool { return getPresenceFlags(v.Value)&flagDeleted != 0 }

func (v *Version) isEffectiveDeletion() bool { return v.Priority != commit.Pending && v.IsDeletion() }

// GetPresence returns the presence register.
func (r *Row) GetPresence() []Version {
	return r.Versions[:r.findRegisterEnd(0, commit.PresenceColumn)]
}

// GetGeneration returns the generation of the row.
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
			return index == 0 || !r.IsDeletionOfEarlierRow(&presence[index])
		}
	}
	return false
}

// IsShown reports whether the row is live. A repair writes a pending deletion of a row that need not exist.
func (r *Row) IsShown() bool {
	presence := r.GetPresence()
	return len(presence) > 0 && !r.IsDeleted() && !r.IsVacated() &&
		(presence[0].Priority != commit.Pending || slices.ContainsFunc(presence, func(version Version) bool { return !version.HasFlag(FlagRowless) }))
}

// ListDeletions returns the commits whose deletions hide the row.
func (r *Row) ListDeletions() (deletions []causal.Dot) {
	for _, version := range r.GetPresence() {
		if version.isEffectiveDeletion() {
			deletions = append(deletions, version.Dot)
		}
	}
	return deletions
}

// HasPresenceFrom reports whether a version of the row's presence has the given origin.
func (r *Record) HasPresenceFrom(origin causal.Dot) bool {
	return slices.ContainsFunc(r.GetPresence(), func(presence Version) bool { return presence.GetOrigin() == origin })
}
