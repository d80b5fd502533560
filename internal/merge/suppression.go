package merge

import (
	"bytes"
	"hash/crc32"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// A deletion wins over a concurrent primary key update too, although it names only the old key. The row under the new key is
// then suppressed: it keeps its versions, is in no table or index, and has a delete conflict. That depends on two rows, so
// package derive stores the result in Row.IsSuppressed. Drafts and the other merge rules ignore it.

// IsVisible reports whether the row is shown and not suppressed.
func (r *Row) IsVisible() bool { return r.IsShown() && !r.IsSuppressed }

// HasPreviousKey reports whether the row has the marks of a primary key update.
func (r *Row) HasPreviousKey() bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.sharesMark(&version, sourceSubject) })
}

// MayAffectSuppression reports whether a change to or from the row's presence can suppress a row, or end that.
func (r *Row) MayAffectSuppression(table *schema.Table) bool {
	return r.IsSuppressed || table.Drop != nil || slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.Kind != commit.KindWrite || getMoveRecord(version.Value) != nil || len(version.getMarks().SelectSubject(sourceSubject)) > 0 ||
			slices.ContainsFunc(table.Copies, func(copied schema.Copy) bool { return version.Clock <= copied.DropClock })
	})
}

// getMovedGeneration returns the generation of the row that v, a presence version, sent to destination, which is nil if
// it records no move. A revert that gives a removed row its previous key has seen the removal, and does not count.
func (v *Version) getMovedGeneration() (generation uint32, destination []byte) {
	if v.Kind == commit.KindRevert && v.Priority == commit.Pending && v.Origin.IsZero() {
		return 0, nil
	}
	header, _ := getMoveRecord(v.Value).decode()
	return uint32(header), getMoveRecord(v.Value).getDestination(uint32(header))
}

// removesMovedRow reports whether v deleted or replaced the row that move, a concurrent presence version, gave another key.
func (v *Version) removesMovedRow(move *Version) bool {
	generation, destination := move.getMovedGeneration()
	// A pending version stands for a removal only if a revert or resolution wrote that again.
	isLaterRow := v.Generation > generation && (v.Priority != commit.Pending || !v.Origin.IsZero() && v.Kind != commit.KindWrite)
	if destination == nil || !isLaterRow && (v.Generation != generation || !v.isEffectiveDeletion()) {
		return false
	}
	// Its record is the one before the move, or follows that one with the move of a later row.
	record := getMoveRecord(v.Value)
	moveHeader, _ := getMoveRecord(move.Value).decode()
	header, _ := record.decode()
	return (uint64(crc32.ChecksumIEEE(record))<<checksumShift)>>checksumShift == moveHeader>>checksumShift && !bytes.Equal(record, getMoveRecord(move.Value)) ||
		uint32(header) > generation && header>>checksumShift == moveHeader>>checksumShift
}

// ListSuppressingVersions returns the presence versions that deleted or replaced a row with a concurrent primary key update.
func (r *Row) ListSuppressingVersions() []Version {
	presence := r.GetPresence()
	return slices.DeleteFunc(slices.Clone(presence), func(version Version) bool {
		return !slices.ContainsFunc(presence, func(move Version) bool { return version.removesMovedRow(&move) })
	})
}

// ListDepartures returns a name for each row that r, the row at key, records as moved to another key.
func (r *Row) ListDepartures(key []byte) (names []uint32) {
	for _, move := range r.GetPresence() {
		if generation, destination := move.getMovedGeneration(); destination != nil {
			names = append(names, GetDefaultIdentity(key, generation))
		}
	}
	return names
}

// ListSources returns the names that ListDepartures gives the latest row with the key under its previous keys.
func (r *Row) ListSources() (names []uint32) {
	for _, arrival := range r.listArrivals() {
		for _, mark := range arrival.getMarks().SelectSubject(sourceSubject) {
			names = append(names, mark.Identity)
		}
	}
	return names
}

// ListRemovalsOfMovedRows returns, as Tombstone.Deletions does, the commits that deleted or replaced a row which a concurrent commit
// took to another key.
func (t *Timeline) ListRemovalsOfMovedRows() (removals []causal.Dot) {
	for _, version := range (&Row{Versions: t.listVersions()}).GetPresence() {
		if version.Priority != commit.Pending && version.GetOwnMove() == nil && slices.ContainsFunc(t.row.GetPresence(), func(move Version) bool {
			generation, destination := move.getMovedGeneration()
			return destination != nil && (&Row{Versions: []Version{version}}).countRemovedRows() == generation+1
		}) {
			removals = append(removals, version.Dot, version.GetOrigin())
		}
	}
	return removals
}

// FindSuppressedKeys returns the keys of the rows that r, the row at key, suppresses. getRow needs to return only presence versions, valid until
// its next call.
func (r *Row) FindSuppressedKeys(key []byte, getRow func(key []byte) (*Row, error)) (keys []string, _ error) {
	if !r.HasCompetingMoves() {
		return nil, nil
	}
	for _, move := range r.GetPresence() {
		if !slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.removesMovedRow(&move) }) {
			continue
		}
		arrivals, err := move.findArrivals(key, getRow)
		if err != nil {
			return nil, err
		}
		keys = append(keys, arrivals...)
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// FindMovedKeys returns the keys of the row that last left key, if that is the key's latest row or the one before it. getRow is as in
// FindSuppressedKeys.
func (r *Row) FindMovedKeys(key []byte, getRow func(key []byte) (*Row, error)) (keys []string, _ error) {
	for _, move := range r.GetPresence() {
		if move.Priority != commit.Pending && move.GetOwnMove() != nil {
			arrivals, err := move.findArrivals(key, getRow)
			if err != nil {
				return nil, err
			}
			keys = append(keys, arrivals...)
		}
	}
	return keys, nil
}

// maxUnattributedMoves limits the moves that findArrivals follows although their marks do not name the row. A revert records
// such a move, but so does every other row, and a shift of all keys links those into a chain as long as the table.
const maxUnattributedMoves = 8

// findArrivals returns the keys that show the row which v, a presence version, took away from key.
func (v *Version) findArrivals(key []byte, getRow func(key []byte) (*Row, error)) (keys []string, _ error) {
	generation, _ := v.getMovedGeneration()
	sources, destination := v.listDepartedSources()
	sources = append(sources, commit.Mark{Subject: sourceSubject, Identity: GetDefaultIdentity(key, generation)})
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
			moved, err := getRow([]byte(candidate))
			if err != nil {
				return nil, err
			}
			if moved.isArrivalOf(v, sources, candidate == string(destination)) {
				keys = append(keys, candidate)
				continue
			}
			for _, next := range moved.GetPresence() {
				switch nextSources, nextKey := next.listDepartedSources(); {
				case nextKey == nil:
				case slices.ContainsFunc(nextSources, func(mark commit.Mark) bool { return slices.Contains(sources, mark) }):
					candidates[moveCount] = append(candidates[moveCount], string(nextKey))
				case moveCount < maxUnattributedMoves:
					candidates[moveCount+1] = append(candidates[moveCount+1], string(nextKey))
				}
			}
		}
	}
	return keys, nil
}

// listDepartedSources returns the mark of the first key of the row that v, a presence version, sent to destination. It is
// missing if that was the row's first move.
func (v *Version) listDepartedSources() (sources ReferenceMarks, destination []byte) {
	generation, destination := v.getMovedGeneration()
	for _, mark := range v.getMarks().SelectSubject(departureSubject) {
		sources = append(sources, commit.Mark{Subject: sourceSubject, Identity: mark.Identity - generation})
	}
	return sources, destination
}

// isArrivalOf reports whether r is shown, and only the row that move took away holds its key: each write of its presence
// has one of the marks sources or, if isDestination is true, is of the commit of move or has its mark.
func (r *Row) isArrivalOf(move *Version, sources ReferenceMarks, isDestination bool) bool {
	arrivals := r.listArrivals()
	return r.IsShown() && len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(version Version) bool {
		hasSource := slices.ContainsFunc(version.getMarks(), func(mark commit.Mark) bool { return slices.Contains(sources, mark) })
		return !hasSource && (!isDestination || version.Dot != move.Dot && version.GetOrigin() != move.GetOrigin() &&
			!slices.Contains(version.getMarks(), getCommitMark(move.GetOrigin())))
	})
}

// markReturningRevert returns the mark of the revert that wrote the presence of a suppressed row, over which e inserted another. If
// that revert undid a key update, nothing else ties the row to the key that suppresses it.
func (e *Effect) markReturningRevert(table *schema.Table) ReferenceMarks {
	presence := &e.Superseded.Versions[0]
	if !e.IsReplacement() || presence.Kind != commit.KindRevert || len(presence.getMarks().SelectSubject(sourceSubject)) > maxSourceCount+1 ||
		slices.ContainsFunc(e.Superseded.Versions, func(version Version) bool { return table.GetPosition(version.Column) >= 0 }) {
		return nil
	}
	return ReferenceMarks{getCommitMark(presence.Dot)}
}

// chooseMoveRecord returns the record for a SQL write of the presence. The write removes the row or follows its removal, so
// it takes the record of a version that suppresses, or else one that makes it suppress nothing.
func (r *Row) chooseMoveRecord() moveRecord {
	if !r.HasCompetingMoves() {
		return getMoveRecord(r.Versions[0].Value)
	} else if suppressing := r.ListSuppressingVersions(); len(suppressing) > 0 {
		return getMoveRecord(suppressing[0].Value)
	}
	return getMoveRecord(r.choosePresence())
}

// RestoreSuppressed adds a step for a resolution that shows the suppressed row. Like Restore, it repeats every value as a
// pending version, so that a conflict holds them if a concurrent resolution deletes the row.
func (d *Draft) RestoreSuppressed() {
	if slices.ContainsFunc(d.row.Versions, func(version Version) bool { return version.isDrafted() }) {
		return
	}
	d.beginStep()
	for _, column := range d.table.Columns {
		d.writeValues(column, slices.Clone(selectGeneration(d.row.GetRegister(column.ID), d.generation)), commit.Pending)
	}
	d.alignGroupWrites()
}

// DeleteIntoConflict adds a step that deletes the shown row and supersedes nothing, so a delete conflict holds its values.
func (d *Draft) DeleteIntoConflict() {
	d.beginStep()
	d.writePresence(d.row.Versions[0].Value, true, commit.Derived)
}

// isPresenceKnown reports whether the step's classification found no presence version that its change had not seen.
func (d *Draft) isPresenceKnown() bool {
	return !slices.Contains(d.relations[:len(d.previous.GetPresence())], relationEdit)
}

// mergeEndOfSuppression delivers a branch's undoing of the removal that suppressed a moved row, unless the step has done so.
func (d *Draft) mergeEndOfSuppression(change *BranchChange) {
	if len(change.Before.ListSuppressingVersions()) == 0 || len(change.After.ListSuppressingVersions()) > 0 ||
		len(d.row.ListSuppressingVersions()) == 0 || !d.isPresenceKnown() || d.row.IsDeleted() != change.After.IsDeleted() {
		return
	}
	d.supersedePresence(d.generation)
	d.writePresence(change.After.Versions[0].Value, change.After.IsDeleted(), commit.Derived)
}
