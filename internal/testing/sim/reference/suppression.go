package reference

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// move is the record of a primary key update in a presence version.
type move struct {
	generation uint32
	// previous is the checksum of the key's record before this one.
	previous    uint32
	isCopied    bool
	destination string
}

func decodeMove(version Version) (decoded move, exists bool) {
	record := getMove(version.Value)
	if record == nil {
		return decoded, false
	}
	header, length := binary.Uvarint(record.GetPayload())
	return move{uint32(header), uint32(header >> 33), header>>32&1 != 0, string(record.GetPayload()[length:])}, true
}

// findDeparture returns the move of version, unless a copy took the row's place or a revert only proposed it.
func findDeparture(version Version) (move, bool) {
	decoded, exists := decodeMove(version)
	return decoded, exists && !decoded.isCopied && (version.Writer.Kind != commit.KindRevert || !isPending(version) || !version.Origin.IsZero())
}

// removesDepartedRow reports whether version removed the row of departure, the move of mover, in place.
func removesDepartedRow(version, mover Version, departure move) bool {
	if IsEffectiveDeletion(mover.Write) && isReturnedRow(version) && slices.Contains(listIdentities(version, returnSubject), departure.generation+1) {
		return false
	}
	own, hasOwn := decodeMove(version)
	precedesDeparture := crc32.ChecksumIEEE(getMove(version.Value))&(1<<31-1) == departure.previous && (!hasOwn || own != departure)
	return (version.Generation > departure.generation && (!isPending(version) || !version.Origin.IsZero() && version.Writer.Kind != commit.KindWrite) ||
		version.Generation == departure.generation && IsEffectiveDeletion(version.Write)) &&
		(precedesDeparture || hasOwn && own.generation > departure.generation && own.previous == departure.previous)
}

// findSuppressedRows returns the rows that were deleted or replaced under a key that they left concurrently.
func findSuppressedRows(rows map[RowID]Row) map[RowID]bool {
	suppressed := map[RowID]bool{}
	// budget is the number of further moves to follow whose marks do not name the row. budgets holds the greatest of each visited row.
	var followMove func(id RowID, first Version, sources []uint32, budget int, budgets map[RowID]int)
	foundCount := 0
	followMove = func(id RowID, first Version, sources []uint32, budget int, budgets map[RowID]int) {
		row := rows[id]
		if previous, isVisited := budgets[id]; len(row[commit.PresenceColumn]) == 0 || budget < 0 || isVisited && previous >= budget {
			return
		}
		budgets[id] = budget
		arrivals := slices.DeleteFunc(row.listCurrent(new(schema.Column)), isPending)
		if row.IsShown() && len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(arrival Version) bool {
			isSameCommit := (arrival.ID.Dot == first.ID.Dot && (!isPending(first) || first.Origin.IsZero()) ||
				cmp.Or(arrival.Origin, arrival.ID.Dot) == cmp.Or(first.Origin, first.ID.Dot)) &&
				(arrival.Writer.Kind != commit.KindWrite || len(listIdentities(arrival, sourceSubject)) == 0)
			hasSource := slices.ContainsFunc(listIdentities(arrival, sourceSubject), func(source uint32) bool { return slices.Contains(sources, source) })
			return !hasSource && (len(budgets) > 1 || !isSameCommit)
		}) {
			suppressed[id], foundCount = true, foundCount+1
			return
		}
		for _, next := range row[commit.PresenceColumn] {
			if onward, exists := findDeparture(next); exists {
				remaining := budget - 1
				for _, identity := range listIdentities(next, departureSubject) {
					if slices.Contains(sources, identity-onward.generation) {
						remaining = budget
					}
				}
				followMove(RowID{id.Table, onward.destination}, first, sources, remaining, budgets)
			}
		}
	}
	// suppressBySource needs no records of moves. firstSources, unless nil, lists the identities that the row can have had under its first key.
	suppressBySource := func(source RowID, generation uint32, firstSources []uint32) {
		for id, row := range rows {
			if id.Table != source.Table || !row.IsShown() {
				continue
			}
			arrivals := slices.DeleteFunc(row.listCurrent(new(schema.Column)), isPending)
			if len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(arrival Version) bool {
				return !slices.Contains(listIdentities(arrival, sourceSubject), getDefaultIdentity(source.Key, generation))
			}) && slices.ContainsFunc(arrivals, func(arrival Version) bool {
				sources := listIdentities(arrival, sourceSubject)
				return firstSources == nil || slices.Contains(firstSources, sources[len(sources)-1])
			}) {
				suppressed[id] = true
			}
		}
	}
	for id, row := range rows {
		presence := row[commit.PresenceColumn]
		for _, version := range presence {
			for _, later := range presence {
				for _, generation := range listEarlierRemovals(version, later) {
					suppressBySource(id, generation, append(listIdentities(version, removalSubject), getDefaultIdentity(id.Key, generation)))
				}
			}
			if departure, exists := findDeparture(version); exists && slices.ContainsFunc(presence, func(other Version) bool { return removesDepartedRow(other, version, departure) }) {
				sources := []uint32{getDefaultIdentity(id.Key, departure.generation)}
				for _, identity := range listIdentities(version, departureSubject) {
					sources = append(sources, identity-departure.generation)
				}
				foundCount = 0
				followMove(RowID{id.Table, departure.destination}, version, sources, 8, map[RowID]int{})
				if arrival, isFound := findUnmarkedArrival(rows, id.Table, version, 0); foundCount == 0 && isFound {
					suppressed[arrival] = true
				} else if foundCount == 0 && !rows[RowID{id.Table, departure.destination}].hasOnlyRemovalOf(sources[min(1, len(sources)-1)]) &&
					slices.ContainsFunc(presence, func(other Version) bool {
						return removesDepartedRow(other, version, departure) && !isReturnedRow(other)
					}) {
					suppressBySource(id, departure.generation, nil)
				}
			}
		}
	}
	return suppressed
}

// hasOnlyRemovalOf reports whether the presence is one version, which marks the removal of the row whose first identity is firstSource.
func (r Row) hasOnlyRemovalOf(firstSource uint32) bool {
	presence := r[commit.PresenceColumn]
	return len(presence) == 1 && slices.Contains(listIdentities(presence[0], removalSubject), firstSource)
}

// findUnmarkedArrival follows the SQL move that version records, and further ones from keys that have had no other row, while those
// have no marks. moveCount counts the moves before version.
func findUnmarkedArrival(rows map[RowID]Row, table commit.TableID, version Version, moveCount int) (arrival RowID, isFound bool) {
	departure, exists := findDeparture(version)
	arrival = RowID{table, departure.destination}
	presence := rows[arrival][commit.PresenceColumn]
	if !exists || version.Writer.Kind != commit.KindWrite || isPending(version) || moveCount > len(rows) ||
		slices.ContainsFunc(version.Marks.GetList(), func(mark commit.Mark) bool { return mark.Subject >= returnSubject }) ||
		len(presence) != 1 || presence[0].Writer.Kind != commit.KindWrite {
		return arrival, false
	}
	switch next := presence[0]; {
	case !rows[arrival].IsShown() && next.Generation == 0:
		return findUnmarkedArrival(rows, table, next, moveCount+1)
	case moveCount == 0:
		return arrival, next.Generation == 0 && len(listIdentities(next, sourceSubject)) == 0
	default:
		return arrival, rows[arrival].IsShown() && (next.Generation == 0 || next.ID.Dot == version.ID.Dot)
	}
}

func isReturnedRow(version Version) bool {
	return version.Writer.Kind == commit.KindRevert && !IsDeletion(version.Write) && len(listIdentities(version, sourceSubject)) > 0
}

// listEarlierRemovals returns the last 16 generations before that of the move of later whose rows version removed in place.
// There are none if version removed the row of that move, and had seen all others.
func listEarlierRemovals(version, later Version) (generations []uint32) {
	own, hasOwn := decodeMove(version)
	departure, exists := decodeMove(later)
	isRemoved := func(generation uint32) bool {
		return generation < version.Generation || generation == version.Generation && IsDeletion(version.Write)
	}
	isOnlyUnseenMove := departure.previous == 0 || crc32.ChecksumIEEE(getMove(version.Value))&(1<<31-1) == departure.previous
	if !exists || isPending(version) || isReturnedRow(version) || isOnlyUnseenMove && isRemoved(departure.generation) {
		return nil
	}
	for generation := range departure.generation {
		if isRemoved(generation) && (!hasOwn || generation > own.generation) {
			generations = append(generations, generation)
		}
	}
	return generations[max(0, len(generations)-16):]
}

// The subjects of the marks that hold a row's first generation under its key, a departed row's first key, a hash of a moved row's
// values, and its previous keys.
const firstGenerationSubject, departureSubject, contentSubject, sourceSubject = 1<<32 - 5, 1<<32 - 3, 1<<32 - 2, 1<<32 - 1

// The subjects of the marks that hold the earlier generations of a row that a revert returned, and the first key of a removed row.
const detachmentSubject, returnSubject, removalSubject = 1<<32 - 8, 1<<32 - 7, 1<<32 - 6

// hasEqualArrivals reports whether rows with equal values and without a common previous key got this one.
func (r Row) hasEqualArrivals() bool {
	arrivals := append(slices.DeleteFunc(r.listCurrent(new(schema.Column)), isPending), r.listSpellingVersions()...)
	for index, left := range arrivals {
		for _, right := range arrivals[:index] {
			isShared := func(subject uint32) bool {
				return slices.ContainsFunc(listIdentities(left, subject), func(identity uint32) bool { return slices.Contains(listIdentities(right, subject), identity) })
			}
			if isShared(contentSubject) && !isShared(sourceSubject) {
				return true
			}
		}
	}
	return false
}
