package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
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
		return version.Kind != commit.KindWrite || getMoveRecord(version.Value) != nil || len(version.getMarks().SelectSubject(sourceSubject)) > 0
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

// recordsMove reports whether v, a presence version, names the new key of its row or of an earlier one.
func (v *Version) recordsMove() bool {
	_, destination := v.getMovedGeneration()
	return destination != nil || v.GetOwnMove() != nil
}

// HasMoved reports whether a deletion in the presence gave its row another key. A merge records that as a pending version if the
// node had deleted the row.
func (r *Row) HasMoved() bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		_, destination := version.getMovedGeneration()
		return destination != nil && version.GetMove() != nil && (version.Priority != commit.Pending || version.Generation == r.GetGeneration())
	})
}

// removesMovedRow reports whether v deleted or replaced the row that move, a concurrent presence version, gave another key.
func (v *Version) removesMovedRow(move *Version) bool {
	generation, destination := move.getMovedGeneration()
	// A pending version stands for a removal only if a revert or resolution wrote that again.
	isLaterRow := v.Generation > generation && (v.Priority != commit.Pending || !v.Origin.IsZero() && v.Kind != commit.KindWrite)
	if destination == nil || !isLaterRow && (v.Generation != generation || !v.isEffectiveDeletion()) {
		return false
	}
	if move.isEffectiveDeletion() && v.isReturnedRow() && slices.Contains(v.getMarks(), commit.Mark{Subject: returnSubject, Identity: generation + 1}) {
		return false // v is of the moved row itself, which move hides under this key
	}
	// Its record is the one before the move, or follows that one with the move of a later row.
	record := getMoveRecord(v.Value)
	moveHeader, _ := getMoveRecord(move.Value).decode()
	header, _ := record.decode()
	return record.isPreviousOf(moveHeader) && !bytes.Equal(record, getMoveRecord(move.Value)) ||
		uint32(header) > generation && header>>checksumShift == moveHeader>>checksumShift
}

// isReturnedRow reports whether v is the presence of a row that a revert brought back from another key or generation. That generation
// is the row's own, and was not removed.
func (v *Version) isReturnedRow() bool {
	return v.Kind == commit.KindRevert && !v.IsDeletion() && v.sharesMark(v, sourceSubject)
}

// listUnrecordedRemovals returns the generations of the rows that v deleted or replaced, and that the author of move, a concurrent
// presence version, can have given another key or generation before the move that it records.
func (v *Version) listUnrecordedRemovals(move *Version) (generations []uint32) {
	moveHeader, destination := getMoveRecord(move.Value).decode()
	if destination == nil || v.Priority == commit.Pending || v.isReturnedRow() {
		return nil
	}
	record, end := getMoveRecord(v.Value), (&Row{Versions: []Version{*v}}).countRemovedRows()
	if end > uint32(moveHeader) && (moveHeader>>checksumShift == 0 || record.isPreviousOf(moveHeader)) {
		return nil // see removesMovedRow
	}
	end = min(end, uint32(moveHeader))
	start := end - min(end, maxSearchedGenerations)
	if header, ownDestination := record.decode(); ownDestination != nil {
		start = max(start, uint32(header)+1)
	}
	for generation := start; generation < end; generation++ {
		generations = append(generations, generation)
	}
	return generations
}

// ListSuppressingVersions returns the presence versions that deleted or replaced a row with a concurrent primary key update.
func (r *Row) ListSuppressingVersions() []Version {
	presence := r.GetPresence()
	return slices.DeleteFunc(slices.Clone(presence), func(version Version) bool {
		return !slices.ContainsFunc(presence, func(move Version) bool {
			return version.removesMovedRow(&move) || len(version.listUnrecordedRemovals(&move)) > 0
		})
	})
}

// ListDepartures returns a name for each row that r, the row at key, records as moved to another key.
func (r *Row) ListDepartures(key []byte) (names []uint32) {
	for _, move := range r.GetPresence() {
		if generation, destination := move.getMovedGeneration(); destination != nil {
			names = append(names, GetDefaultIdentity(key, generation))
		}
	}
	for _, name := range r.nameUnrecordedRemovals(key) {
		names = append(names, name.identity)
	}
	return names
}

// SourceName selects the rows that have had a default identity under a previous key.
type SourceName struct {
	identity uint32
	// firstIdentity, unless zero, is the one that they must have had under their first key.
	firstIdentity uint32
}

// nameUnrecordedRemovals returns the names for all results of Version.listUnrecordedRemovals in r, the row at key. Concurrent writes give
// one generation to several rows, so a row that a key update brought to key counts only if the removal has its mark.
func (r *Row) nameUnrecordedRemovals(key []byte) (names []SourceName) {
	for _, move := range r.GetPresence() {
		for _, version := range r.GetPresence() {
			for _, generation := range version.listUnrecordedRemovals(&move) {
				identity := GetDefaultIdentity(key, generation)
				names = append(names, SourceName{identity, identity})
				for _, mark := range version.getMarks().SelectSubject(removalSubject) {
					names = append(names, SourceName{identity, mark.Identity})
				}
			}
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
			return destination != nil && (&Row{Versions: []Version{version}}).countRemovedRows() == generation+1 ||
				t.row.findVersion(version.GetReference()) >= 0 && len(version.listUnrecordedRemovals(&move)) > 0
		}) {
			removals = append(removals, version.Dot, version.GetOrigin())
		}
	}
	return removals
}

// FindSuppressedKeys returns the keys of the rows that r, the row at key, suppresses and to which the records of moves lead. A key
// records only its last move, so r also suppresses each row whose ListCommonSources has one of untraced. getRow needs to return only
// presence versions, valid until its next call.
func (r *Row) FindSuppressedKeys(key []byte, getRow func(key []byte) (*Row, error)) (keys []string, untraced []SourceName, _ error) {
	if !r.HasCompetingMoves() {
		return nil, nil, nil
	}
	untraced = r.nameUnrecordedRemovals(key)
	for _, move := range r.GetPresence() {
		if !slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.removesMovedRow(&move) }) {
			continue
		}
		arrivals, err := move.findArrivals(key, getRow)
		if err == nil && len(arrivals) == 0 {
			arrivals, err = move.findUnmarkedArrival(getRow)
		}
		if err != nil {
			return nil, nil, err
		}
		if keys = append(keys, arrivals...); len(arrivals) == 0 &&
			slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.removesMovedRow(&move) && !version.isReturnedRow() }) {
			generation, _ := move.getMovedGeneration()
			if isRemoved, err := move.isRemovedAtDestination(key, getRow); err != nil {
				return nil, nil, err
			} else if !isRemoved {
				untraced = append(untraced, SourceName{identity: GetDefaultIdentity(key, generation)})
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), untraced, nil
}

// isRemovedAtDestination reports whether the row that v, a presence version, took away from key was removed under its new key.
func (v *Version) isRemovedAtDestination(key []byte, getRow func(key []byte) (*Row, error)) (bool, error) {
	generation, _ := v.getMovedGeneration()
	sources, destination := v.listDepartedSources()
	removal := commit.Mark{Subject: removalSubject, Identity: GetDefaultIdentity(key, generation)}
	if len(sources) > 0 {
		removal.Identity = sources[0].Identity
	}
	moved, err := getRow(destination)
	return err == nil && len(moved.GetPresence()) == 1 && slices.Contains(moved.Versions[0].getMarks(), removal), err
}

// ListCommonSources returns the names for the results of ListSources that each write of the presence has, or nil if the row is not shown.
func (r *Row) ListCommonSources() (names []SourceName) {
	if !r.HasPreviousKey() {
		return nil
	}
	for _, identity := range r.ListSources() {
		if r.isArrivalOf(nil, ReferenceMarks{{Subject: sourceSubject, Identity: identity}}, false) {
			names = append(names, SourceName{identity: identity})
			for _, arrival := range r.listArrivals() {
				names = append(names, SourceName{identity, arrival.getFirstSource()})
			}
		}
	}
	return names
}

// FindMovedKeys returns the keys of the row that last left key. getRow is as in FindSuppressedKeys.
func (r *Row) FindMovedKeys(key []byte, getRow func(key []byte) (*Row, error)) (keys []string, _ error) {
	for _, move := range r.GetPresence() {
		if move.Priority != commit.Pending && move.recordsMove() {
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
// has one of the marks sources or, if isDestination is true, is of the commit of move.
func (r *Row) isArrivalOf(move *Version, sources ReferenceMarks, isDestination bool) bool {
	arrivals := r.listArrivals()
	return r.IsShown() && len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(version Version) bool {
		hasSource := slices.ContainsFunc(version.getMarks(), func(mark commit.Mark) bool { return slices.Contains(sources, mark) })
		return !hasSource && (!isDestination || !version.isWrittenWith(move))
	})
}

// isWrittenWith reports whether v, a presence version under the destination of move, belongs to that move by its commit. A commit
// can repeat the record of an earlier move, and bring other rows to its keys. SQL marks each row that it moves.
func (v *Version) isWrittenWith(move *Version) bool {
	isRepeat := move.Priority == commit.Pending && !move.Origin.IsZero()
	return (v.Dot == move.Dot && !isRepeat || v.GetOrigin() == move.GetOrigin()) && (v.Kind != commit.KindWrite || !v.sharesMark(v, sourceSubject))
}

// chooseMoveRecord returns the record for a SQL write of the presence. The write removes the row or follows its removal, so
// it takes the record of a version that suppresses and that it supersedes, or else one that makes it suppress nothing.
func (r *Row) chooseMoveRecord() moveRecord {
	if r, _ = r.splitLastingRemovals(); !r.HasCompetingMoves() {
		return getMoveRecord(r.Versions[0].Value)
	} else if suppressing := r.ListSuppressingVersions(); len(suppressing) > 0 {
		return getMoveRecord(suppressing[0].Value)
	}
	return getMoveRecord(r.choosePresence())
}

// RestoreSuppressed adds a step for a resolution that shows the suppressed row. Like Restore, it repeats every value as a
// pending version, so that a conflict holds them if a concurrent resolution deletes the row.
func (d *Draft) RestoreSuppressed() {
	if slices.ContainsFunc(d.row.Versions, func(version Version) bool {
		return version.isDrafted() && isColumn(version.Column) && version.Generation == d.generation
	}) {
		return
	}
	d.beginStep()
	for _, column := range d.table.Columns {
		d.writeValues(column, slices.Clone(selectGeneration(d.row.GetRegister(column.ID), d.generation)), commit.Pending)
	}
	d.alignGroupWrites()
}

// ResumeReplacement adds a step that discards the suppressed row in favor of the row that had replaced it under this key, if there
// is one whose values are not superseded.
func (d *Draft) ResumeReplacement() (isResumed bool) {
	suppressing := d.row.ListSuppressingVersions()
	index := slices.IndexFunc(suppressing, func(version Version) bool {
		return !version.IsDeletion() && version.Priority != commit.Pending && version.Generation < d.generation
	})
	if index < 0 || slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool {
		return column.IsStored && !column.IsAdded &&
			!slices.ContainsFunc(d.row.GetRegister(column.ID), func(version Version) bool { return version.Generation == suppressing[index].Generation })
	}) {
		return false
	}
	d.beginStep()
	presence, record := suppressing[index], getMoveRecord(d.row.choosePresence())
	d.supersede(func(version *Version) bool {
		return !isColumn(version.Column) || version.Generation == d.generation && d.table.GetPosition(version.Column) >= 0
	})
	d.resumeGeneration(presence.Generation)
	presence.Value = replaceMoveRecord(presence.Value, record)
	d.rewrite(presence, commit.Direct)
	return true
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
