package reference

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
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

// findDeparture returns the move of version, unless a copy took the row's place.
func findDeparture(version Version) (move, bool) {
	decoded, exists := decodeMove(version)
	return decoded, exists && !decoded.isCopied
}

// removesDepartedRow reports whether version removed the row of departure in place.
func removesDepartedRow(version Version, departure move) bool {
	own, hasOwn := decodeMove(version)
	precedesDeparture := crc32.ChecksumIEEE(getMove(version.Value))&(1<<31-1) == departure.previous && (!hasOwn || own != departure)
	return (version.Generation > departure.generation && (!isPending(version) || !version.Origin.IsZero()) ||
		version.Generation == departure.generation && IsEffectiveDeletion(version.Write)) &&
		(precedesDeparture || hasOwn && own.generation > departure.generation && own.previous == departure.previous)
}

// findSuppressedRows returns the rows that were deleted or replaced under a key that they left concurrently.
func findSuppressedRows(rows map[RowID]Row) map[RowID]bool {
	suppressed := map[RowID]bool{}
	var followMove func(source RowID, version Version, visited map[RowID]bool)
	followMove = func(source RowID, version Version, visited map[RowID]bool) {
		departure, _ := findDeparture(version)
		id := RowID{source.Table, departure.destination}
		row := rows[id]
		if len(row[commit.PresenceColumn]) == 0 {
			return
		}
		isFirstRow := row[commit.PresenceColumn][0].Generation == 0
		if row.IsShown() && (isFirstRow || slices.ContainsFunc(row[commit.PresenceColumn], func(arrival Version) bool {
			return arrival.Generation == row[commit.PresenceColumn][0].Generation && !isPending(arrival) &&
				(slices.Contains(listIdentities(arrival, sourceSubject), getDefaultIdentity(source.Key, departure.generation)) || arrival.ID.Dot == version.ID.Dot ||
					cmp.Or(arrival.Origin, arrival.ID.Dot) == cmp.Or(version.Origin, version.ID.Dot))
		})) {
			suppressed[id] = true
		}
		if visited[id] || row.IsShown() || !isFirstRow {
			return
		}
		visited[id] = true
		for _, next := range row[commit.PresenceColumn] {
			if onward, exists := findDeparture(next); exists && onward.generation == 0 {
				followMove(id, next, visited)
			}
		}
	}
	for id, row := range rows {
		presence := row[commit.PresenceColumn]
		for _, version := range presence {
			if departure, exists := findDeparture(version); exists && slices.ContainsFunc(presence, func(other Version) bool { return removesDepartedRow(other, departure) }) {
				followMove(id, version, map[RowID]bool{})
			}
		}
	}
	return suppressed
}

// sourceSubject is the subject of the mark that names the previous key of a row.
const sourceSubject = 1<<32 - 1

// hasEqualArrivals reports whether rows from different keys got this one, and neither a conflict nor a resolution tells of it.
func (r Row) hasEqualArrivals(table *schema.Table) bool {
	sources := map[uint32]bool{}
	for _, version := range slices.DeleteFunc(r.listCurrent(new(schema.Column)), isPending) {
		for _, source := range listIdentities(version, sourceSubject) {
			sources[source] = true
		}
	}
	return len(sources) > 1 && !slices.ContainsFunc(slices.Concat(table.Columns, table.DroppedColumns), func(column *schema.Column) bool {
		return slices.ContainsFunc(r[column.ID], func(version Version) bool {
			return version.Writer.Kind == commit.KindResolution || column.Drop == nil && r.isLosing(table, withoutImpliedFill(column), version)
		})
	})
}

// isCopyOfDeletedRow reports whether the only insert of the row id is by a run of a copy migration that had not seen the
// deletion of its original.
func isCopyOfDeletedRow(catalog *schema.Catalog, rows map[RowID]Row, id RowID) bool {
	presence := rows[id][commit.PresenceColumn]
	return len(presence) == 1 && rows[id].IsShown() && presence[0].Writer.Kind == commit.KindWrite &&
		slices.ContainsFunc(catalog.Tables[id.Table].Copies, func(copied schema.Copy) bool {
			return copied.CreationClock < presence[0].Writer.Clock && presence[0].Writer.Clock < copied.DropClock &&
				slices.ContainsFunc(rows[RowID{copied.Source, id.Key}][commit.PresenceColumn], func(version Version) bool {
					return IsEffectiveDeletion(version.Write) && !copied.Seen.Covers(version.ID.Dot) && !catalog.Tables[copied.Source].Drop.Seen.Covers(version.ID.Dot)
				})
		})
}
