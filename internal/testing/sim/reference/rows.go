package reference

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file divides a record into rows, and finds their keys and tags.

// The flags of a presence value, and the reserved subjects of marks.
const (
	flagTagged, flagDeleted, flagRowless, flagHasKey, flagFolded, flagRepeated, flagDeletesCopy, flagAffirmation = 1, 4, 8, 16, 32, 64, 128, 256

	tagSubject, contentSubject, sourceSubject = 1<<32 - 9, 1<<32 - 2, 1<<32 - 1
	restoreSubject, greatestSubject           = 1<<32 - 10, 1<<32 - 11
	coveredSubject, referenceRegisterSubject  = 1<<32 - 13, 1<<32 - 14
	reserveSubject                            = 1<<32 - 25
	contestedSubject, seenStateSubject        = 1<<32 - 27, 1<<32 - 26
	keyGroupSubject, computedKeySubject       = 1<<32 - 29, 1<<32 - 28
	minReservedSubject                        = 1<<32 - 32
)

// decodePresence returns the state of a presence value, which is its flags and the length of its range, and its spelling.
func decodePresence(presence value.Value) (state int64, spelling []byte) {
	reader := wire.NewReader(presence)
	if presence[0] == value.TagBytes {
		reader = wire.NewReader(presence.GetPayload())
	}
	if encoded := value.Read(&reader); encoded.IsNull() {
		state = flagDeleted
	} else if state = encoded.GetInteger(); state&flagHasKey != 0 {
		reader.ReadBytes()
	}
	return state, reader.Remaining()
}

func hasFlag(write commit.Write, flag int64) bool {
	if write.Column != commit.PresenceColumn {
		return false
	}
	state, _ := decodePresence(write.Value)
	return state&flag != 0
}

// IsDeletion reports whether write is `deleted`, at any priority.
func IsDeletion(write commit.Write) bool { return hasFlag(write, flagDeleted) }

// IsRowless reports whether write is a deletion whose author did not delete the row of its generation.
func IsRowless(write commit.Write) bool { return hasFlag(write, flagRowless) }

// Covers reports whether write hides the row of the given generation.
func Covers(write commit.Write, generation uint32) bool {
	if !IsEffectiveDeletion(write) || generation < write.Generation {
		return false
	}
	state, _ := decodePresence(write.Value)
	return state>>12 == 0 || int64(generation-write.Generation) < state>>12
}

func isInsert(version Version) bool {
	return !hasFlag(version.Write, flagDeleted|flagAffirmation) && (!isPending(version) || !version.Origin.IsZero())
}

// splitRecords returns the rows of records. The presence of each ends with the deletions of earlier generations that cover it.
func splitRecords(records map[RowID]Row) map[RowID]Row {
	rows := map[RowID]Row{}
	for id, record := range records {
		for _, register := range record {
			for _, version := range register {
				if id.Generation = version.Generation; rows[id] == nil && !IsRowless(version.Write) {
					rows[id] = record.selectGeneration(id.Generation)
				}
			}
		}
	}
	return rows
}

func (r Row) selectGeneration(generation uint32) Row {
	row := Row{}
	for column, register := range r {
		for _, version := range register {
			if version.Generation == generation || Covers(version.Write, generation) && !r.isClosedByCopy(version) {
				if version.Generation != generation {
					state, spelling := decodePresence(version.Value)
					version.Generation, version.Value = generation, encodePresence(state&^flagHasKey|flagRowless, spelling)
				}
				row[column] = append(row[column], version)
			}
		}
	}
	return row.setStraysAside()
}

// isClosedByCopy reports whether a resolution has repeated a deletion with an open range, which another copy in r, a whole record, has closed.
func (r Row) isClosedByCopy(deletion Version) bool {
	return deletion.Writer.Kind == commit.KindResolution && slices.ContainsFunc(r[commit.PresenceColumn], func(other Version) bool { return ClosesRange(other.Write, deletion.Write) })
}

// ClosesRange reports whether closed and open are copies of one deletion, and only the first has a closed range.
func ClosesRange(closed, open commit.Write) bool {
	return !open.Origin.IsZero() && closed.Origin == open.Origin && closed.Generation == open.Generation && IsEffectiveDeletion(closed) &&
		!Covers(closed, math.MaxUint32) && Covers(open, math.MaxUint32)
}

// strayColumn holds a row's versions, of any column, whose authors saw only inserts that have been separated from it.
const strayColumn commit.ColumnID = math.MaxUint32

func (r Row) setStraysAside() Row {
	separated, result := r.listSeparatedTags(), Row{}
	if len(separated) == 0 {
		return r
	}
	for _, column := range slices.Sorted(maps.Keys(r)) {
		for _, version := range r[column] {
			seen := r.listSeenTags(version, tagSubject)
			if column != commit.PresenceColumn && column != commit.SeparationColumn && len(seen) > 0 &&
				!slices.ContainsFunc(seen, func(tag uint32) bool { return !slices.Contains(separated, tag) }) {
				if !version.isReserveCopy() {
					result[strayColumn] = append(result[strayColumn], version)
				}
			} else {
				result[column] = append(result[column], version)
			}
		}
	}
	return result
}

func (v Version) isReserveCopy() bool {
	return v.Priority == commit.Pending && len(listIdentities(v, reserveSubject)) > 0
}

// getNextGeneration returns the generation of an insert into r, a whole record.
func (r Row) getNextGeneration() (next uint32) {
	for _, register := range r {
		for _, version := range register {
			for next = max(next, version.Generation+1); Covers(version.Write, next) && !Covers(version.Write, math.MaxUint32); {
				next++
			}
		}
	}
	return next
}

func encodeKeyValue(key string, spelling []byte) value.Value {
	return value.FromBytes(append(wire.AppendBytes(nil, key), spelling...))
}

// listKeys returns the key register, and then a version for each insert that competes for the key.
func (r Row) listKeys(table *schema.Table, birthKey string) []Version {
	keys := slices.Clone(r[commit.KeyColumn])
	for _, insert := range r[commit.PresenceColumn] {
		isSeen := slices.ContainsFunc(r[commit.KeyColumn], func(key Version) bool { return slices.Contains(r.listSeenTags(key, tagSubject), getInsertTag(insert)) })
		if _, spelling := decodePresence(insert.Value); r.isRemainingInsert(insert) && (len(r[commit.KeyColumn]) == 0 || !isSeen && slices.Contains(r.listTags(), getInsertTag(insert))) {
			insert.Column, insert.Value = commit.KeyColumn, encodeKeyValue(birthKey, spelling)
			keys = append(keys, insert)
		}
	}
	if len(keys) == 0 {
		_, spelling := decodePresence(r[commit.PresenceColumn][0].Value)
		return []Version{{Write: commit.Write{Value: encodeKeyValue(birthKey, spelling)}}}
	}
	return keys
}

func isInPrimaryKey(key *schema.ForeignKey) bool {
	return slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool {
		return slices.Contains(key.Child.Primary.Positions, key.Child.GetPosition(column.ID))
	})
}

// decodeKey returns, by position, the values of the primary key that a key version holds.
func decodeKey(table *schema.Table, version Version) map[int]value.Value {
	reader, values := wire.NewReader(version.Value.GetPayload()), map[int]value.Value{}
	key := reader.ReadBytes()
	for _, position := range table.Primary.Positions {
		column, length := table.Columns[position], value.GetKeyLength(key)
		written, _ := value.DecodeKey(nil, key[:length])
		if !column.Type.HasReversibleKey() {
			written = value.Read(&reader)
		}
		values[position], key = convertIfFitting(column, written), key[length:]
	}
	return values
}

// getKeyRank returns the version by which the row competes for its key.
func (r Row) getKeyRank(table *schema.Table) Version {
	if len(r[commit.KeyColumn]) > 0 {
		return r[commit.KeyColumn][0]
	} else if !slices.ContainsFunc(r[commit.PresenceColumn], isInsert) {
		return r[commit.PresenceColumn][0]
	}
	return slices.MaxFunc(r.listKeys(table, ""), compareKeyRanks)
}

func compareKeyRanks(left, right Version) int {
	return cmp.Or(cmp.Compare(left.Priority, right.Priority), cmp.Compare(left.Writer.Clock, right.Writer.Clock), left.ID.Dot.Compare(right.ID.Dot))
}

func getEpochTag(version Version) uint32 {
	epoch := cmp.Or(version.Origin, version.ID.Dot).Epoch
	return max(1, uint32(epoch^epoch>>32))
}

func getInsertTag(insert Version) uint32 {
	if hasFlag(insert.Write, flagTagged) {
		return getEpochTag(insert)
	}
	return 0
}

func (r Row) listSeparatedTags() (tags []uint32) {
	for _, marker := range r[commit.SeparationColumn] {
		tags = append(tags, uint32(marker.Value.GetInteger()))
	}
	return tags
}

// isPendingDeletionOfSeparatedRow reports whether version is a withheld deletion whose marks name an insert that has left r.
func (r Row) isPendingDeletionOfSeparatedRow(version Version) bool {
	return IsDeletion(version.Write) && !IsEffectiveDeletion(version.Write) && !IsRowless(version.Write) && !hasFlag(version.Write, flagRepeated) &&
		haveCommonTag(listIdentities(version, tagSubject), r.listSeparatedTags())
}

func (r Row) listTags() (tags []uint32) {
	for _, insert := range r[commit.PresenceColumn] {
		if isInsert(insert) && !slices.Contains(r.listSeparatedTags(), getInsertTag(insert)) {
			tags = append(tags, getInsertTag(insert))
		}
	}
	return tags
}

// listSeenTags returns the inserts of r that the author of version saw, by its marks with subject or by default.
func (r Row) listSeenTags(version Version, subject uint32) []uint32 {
	if marked := listIdentities(version, subject); len(marked) > 0 {
		return marked
	}
	for _, tag := range []uint32{getEpochTag(version), 0} {
		if slices.Contains(r.listTags(), tag) || slices.Contains(r.listSeparatedTags(), tag) {
			return []uint32{tag}
		}
	}
	return r.listTags()
}

func haveCommonTag(left, right []uint32) bool {
	return slices.ContainsFunc(left, func(tag uint32) bool { return slices.Contains(right, tag) })
}

func (r Row) hasSeenAllInserts(tags []uint32) bool {
	return !slices.ContainsFunc(r.listTags(), func(tag uint32) bool { return !slices.Contains(tags, tag) })
}

func (r Row) hasCollision(table *schema.Table) bool {
	for _, column := range slices.Concat(table.Columns, table.DroppedColumns) {
		if column.Drop != nil && slices.ContainsFunc(r[column.ID], func(version Version) bool { return column.Drop.Accepted.Covers(version.ID.Dot) }) {
			continue
		}
		for index, version := range r[column.ID] {
			for _, higher := range r[column.ID][:index] {
				if competes(column, version, higher) && len(r.listTags()) > 1 && !haveCommonTag(r.listSeenTags(version, tagSubject), r.listSeenTags(higher, tagSubject)) {
					return true
				}
			}
		}
	}
	return false
}

// hasLateEditIn reports whether a column has a version whose author saw a separated insert, and which that separation had not seen.
func (r Row) hasLateEditIn(table *schema.Table, position int) bool {
	isInColumn := func(version Version) bool {
		return version.Column.GetOwner() == table.Columns[position].ID || version.Column == commit.KeyColumn && slices.Contains(table.Primary.Positions, position)
	}
	return slices.ContainsFunc(r[strayColumn], isInColumn) || slices.ContainsFunc(slices.Concat(r[table.Columns[position].ID], r[commit.KeyColumn]), func(version Version) bool {
		isHiddenCopy := version.isReserveCopy() && version.ID != r[version.Column][0].ID
		return isInColumn(version) && !isHiddenCopy && r.isLateSharedEdit(version)
	})
}

// isLateSharedEdit reports whether the author of version saw an insert whose separation had not seen version.
func (r Row) isLateSharedEdit(version Version) bool {
	origin := hashMark(causal.AppendDot(nil, cmp.Or(version.Origin, version.ID.Dot)), "")
	return slices.ContainsFunc(listIdentities(version, tagSubject), func(tag uint32) bool {
		return slices.Contains(r.listSeparatedTags(), tag) && !slices.ContainsFunc(r[commit.SeparationColumn], func(marker Version) bool {
			return uint32(marker.Value.GetInteger()) == tag && slices.Contains(listIdentities(marker, sourceSubject), origin)
		})
	})
}
