package legacymove

import (
	"slices"

	"meshdb/internal/model/commit"
)

// This file finds the arrivals that the removals under a key suppress.

// StoredRecord is the presence of a record, and that of each of its live rows.
type StoredRecord struct {
	Presence Presence
	LiveRows []Presence
}

// omitLaterRows returns r without the rows that format 4 added above its lowest generation. An insert of formats 2 and 3 superseded the
// whole presence, so the searches take a second version for a concurrent one.
func (r StoredRecord) omitLaterRows() StoredRecord {
	isLater := func(version Version) bool {
		return version.IsExact && slices.ContainsFunc(r.Presence, func(other Version) bool { return other.Generation < version.Generation })
	}
	return StoredRecord{
		Presence: slices.DeleteFunc(slices.Clone(r.Presence), isLater),
		LiveRows: slices.DeleteFunc(slices.Clone(r.LiveRows), func(row Presence) bool { return isLater(row[0]) }),
	}
}

// RecordReader returns the record at key in the table of a search.
type RecordReader func(key []byte) (StoredRecord, error)

// Arrival identifies a row that a move wrote.
type Arrival struct {
	Key        string
	Generation uint32
}

// SourceName selects the rows that have had a name under a previous key.
type SourceName struct {
	name uint32
	// firstName, unless zero, is the one that they must have had under their first key.
	firstName uint32
}

// FindSuppressedRows returns the rows that p, the presence of the record at key, suppresses and to which the records of moves lead. A key
// records only its last move, so p also suppresses each live row whose ListCommonSources has one of untraced.
func (p Presence) FindSuppressedRows(key []byte, readRecord RecordReader) (rows []Arrival, untraced []SourceName, _ error) {
	if !p.HasCompetingMoves() {
		return nil, nil, nil
	}
	untraced = p.nameUnrecordedRemovals(key)
	for _, move := range p {
		if !slices.ContainsFunc(p, func(version Version) bool { return version.removesMovedRow(&move) }) {
			continue
		}
		arrivals, err := move.findArrivals(key, readRecord)
		if err == nil && len(arrivals) == 0 {
			arrivals, err = move.findUnmarkedArrival(readRecord)
		}
		if err != nil {
			return nil, nil, err
		}
		if rows = append(rows, arrivals...); len(arrivals) == 0 &&
			slices.ContainsFunc(p, func(version Version) bool { return version.removesMovedRow(&move) && !version.isReturnedRow() }) {
			generation, _ := move.GetMovedGeneration()
			if isRemoved, err := move.isRemovedAtDestination(key, readRecord); err != nil {
				return nil, nil, err
			} else if !isRemoved {
				untraced = append(untraced, SourceName{name: commit.GetDefaultIdentity(key, generation)})
			}
		}
	}
	return rows, untraced, nil
}

// nameUnrecordedRemovals returns the names for all results of Version.listUnrecordedRemovals in p, which is at key. Concurrent writes give
// one generation to several rows, so a row that a move brought to key counts only if the removal has its mark.
func (p Presence) nameUnrecordedRemovals(key []byte) (names []SourceName) {
	for _, move := range p {
		for _, version := range p {
			for _, generation := range version.listUnrecordedRemovals(&move) {
				name := commit.GetDefaultIdentity(key, generation)
				for _, firstName := range append(version.listMarked(removalSubject), name) {
					names = append(names, SourceName{name, firstName})
				}
			}
		}
	}
	return names
}

// ListCommonSources returns the names for the results of ListSources that each arrival of p, a live row, has.
func (p Presence) ListCommonSources() (names []SourceName) {
	for _, name := range p.ListSources() {
		if p.isArrivalOf(nil, []uint32{name}, false) {
			names = append(names, SourceName{name: name})
			for _, arrival := range p.ListArrivals() {
				names = append(names, SourceName{name, arrival.getFirstSource()})
			}
		}
	}
	return names
}

// isRemovedAtDestination reports whether the row that v took away from key was removed under its new key.
func (v *Version) isRemovedAtDestination(key []byte, readRecord RecordReader) (bool, error) {
	generation, _ := v.GetMovedGeneration()
	sources, destination := v.listDepartedSources()
	moved, err := readRecord(destination)
	moved = moved.omitLaterRows()
	return len(moved.Presence) == 1 && moved.Presence[0].hasMark(removalSubject, append(sources, commit.GetDefaultIdentity(key, generation))[0]), err
}

// maxUnattributedMoves limits the moves that findArrivals follows although their marks do not name the row. A revert records
// such a move, but so does every other row, and a shift of all keys links those into a chain as long as the table.
const maxUnattributedMoves = 8

// findArrivals returns the live copies of the row that v took away from key.
func (v *Version) findArrivals(key []byte, readRecord RecordReader) (rows []Arrival, _ error) {
	generation, _ := v.GetMovedGeneration()
	sources, destination := v.listDepartedSources()
	sources = append(sources, commit.GetDefaultIdentity(key, generation))
	// The row can have moved on, any number of times. Index n holds the keys that n unattributed moves lead to.
	var candidates [maxUnattributedMoves + 1][]string
	candidates[0] = []string{string(destination)}
	isVisited := map[string]bool{}
	for moveCount := range candidates {
		for index := 0; index < len(candidates[moveCount]); index++ {
			candidate := candidates[moveCount][index]
			if isVisited[candidate] {
				continue
			}
			isVisited[candidate] = true
			moved, err := readRecord([]byte(candidate))
			if err != nil {
				return nil, err
			}
			for _, row := range moved.LiveRows {
				if row.isArrivalOf(v, sources, candidate == string(destination)) {
					rows, moved.Presence = append(rows, Arrival{candidate, row[0].Generation}), nil
				}
			}
			for _, next := range moved.Presence {
				switch nextSources, nextKey := next.listDepartedSources(); {
				case nextKey == nil:
				case slices.ContainsFunc(nextSources, func(name uint32) bool { return slices.Contains(sources, name) }):
					candidates[moveCount] = append(candidates[moveCount], string(nextKey))
				case moveCount < maxUnattributedMoves:
					candidates[moveCount+1] = append(candidates[moveCount+1], string(nextKey))
				}
			}
		}
	}
	return rows, nil
}

// findUnmarkedArrival is findArrivals for moves of format 2, which wrote no marks. It follows the row through keys that no other row has had.
func (v *Version) findUnmarkedArrival(readRecord RecordReader) ([]Arrival, error) {
	isVisited := map[string]bool{}
	isReserved := func(mark commit.Mark) bool { return mark.Subject >= returnSubject }
	for move := *v; move.Kind == commit.KindWrite && move.Priority == commit.Direct && !slices.ContainsFunc(move.Marks, isReserved); {
		_, destination := move.GetMovedGeneration()
		key := string(destination)
		if destination == nil || isVisited[key] {
			break
		}
		isVisited[key] = true
		moved, err := readRecord([]byte(key))
		if moved = moved.omitLaterRows(); err != nil || len(moved.Presence) != 1 || moved.Presence[0].Kind != commit.KindWrite {
			return nil, err
		}
		next := moved.Presence[0]
		// The first move had no marks, but a later one can have them.
		if len(moved.LiveRows) > 0 && (next.Generation == 0 || next.Dot == move.Dot && len(isVisited) > 1) && (len(isVisited) > 1 || next.getFirstSource() == 0) {
			return []Arrival{{key, next.Generation}}, nil
		} else if len(moved.LiveRows) > 0 || next.Generation > 0 {
			break
		}
		move = next
	}
	return nil, nil
}

// listDepartedSources returns the first name of the row that v sent to destination. It is missing if that was the row's first move.
func (v *Version) listDepartedSources() (sources []uint32, destination []byte) {
	generation, destination := v.GetMovedGeneration()
	for _, departure := range v.listMarked(DepartureSubject) {
		sources = append(sources, departure-generation)
	}
	return sources, destination
}

// isArrivalOf reports whether p, a live row, is only the row that move took away: each of its arrivals
// has one of the names sources or, if isDestination is true, is of the commit of move.
func (p Presence) isArrivalOf(move *Version, sources []uint32, isDestination bool) bool {
	arrivals := p.ListArrivals()
	return len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(version Version) bool {
		return !version.hasMark(SourceSubject, sources...) && (!isDestination || !version.isWrittenWith(move))
	})
}

// isWrittenWith reports whether v, which is under the destination of move, belongs to that move by its commit. A commit
// can repeat the record of an earlier move, and bring other rows to its keys. SQL marked each row that it moved.
func (v *Version) isWrittenWith(move *Version) bool {
	if v.IsLaterInsert {
		return false
	}
	isRepeat := move.Priority == commit.Pending && !move.Origin.IsZero() || v.Kind == commit.KindMerge && !v.Origin.IsZero()
	return (v.Dot == move.Dot && !isRepeat || v.getOrigin() == move.getOrigin()) && (v.Kind != commit.KindWrite || v.getFirstSource() == 0)
}
