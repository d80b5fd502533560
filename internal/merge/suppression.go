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

// MayAffectSuppression reports whether a change to or from the row's presence can suppress a row, or end that.
func (r *Row) MayAffectSuppression(table *schema.Table) bool {
	return r.IsSuppressed || table.Drop != nil || slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.Kind != commit.KindWrite || getMoveRecord(version.Value) != nil ||
			slices.ContainsFunc(table.Copies, func(copied schema.Copy) bool { return version.Clock < copied.DropClock })
	})
}

// getMovedGeneration returns the generation of the row that v, a presence version, sent to destination, which is nil if
// it records no move.
func (v *Version) getMovedGeneration() (generation uint32, destination []byte) {
	header, _ := getMoveRecord(v.Value).decode()
	return uint32(header), getMoveRecord(v.Value).getDestination(uint32(header))
}

// removesMovedRow reports whether v deleted or replaced the row that move, a concurrent presence version, gave another key.
func (v *Version) removesMovedRow(move *Version) bool {
	generation, destination := move.getMovedGeneration()
	// A pending version without an origin only proposes a removal.
	isLaterRow := v.Generation > generation && (v.Priority != commit.Pending || !v.Origin.IsZero())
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

// FindSuppressedKeys returns the keys of the rows that r, the row at key, suppresses. getRow needs to return only presence versions, valid until
// its next call.
func (r *Row) FindSuppressedKeys(key []byte, getRow func(key []byte) (*Row, error)) (keys []string, _ error) {
	if !r.HasCompetingMoves() {
		return nil, nil
	}
	type departure struct {
		Version
		sourceKey []byte
	}
	var moves []departure
	addMove := func(version Version, sourceKey []byte) {
		version.Value = bytes.Clone(version.Value)
		moves = append(moves, departure{version, sourceKey})
	}
	for _, move := range r.GetPresence() {
		if slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.removesMovedRow(&move) }) {
			addMove(move, key)
		}
	}
	for isVisited := map[string]bool{}; len(moves) > 0; moves = moves[1:] {
		move := moves[0]
		generation, destination := move.getMovedGeneration()
		moved, err := getRow(destination)
		if err != nil {
			return nil, err
		}
		if moved.isMovedBy(&move.Version, GetDefaultIdentity(move.sourceKey, generation)) && !slices.Contains(keys, string(destination)) {
			keys = append(keys, string(destination))
		}
		// The row can have moved on. That is known only if the key has had no other.
		for _, next := range moved.GetPresence() {
			if next.GetMove() != nil && moved.GetGeneration() == 0 && moved.IsDeleted() && !isVisited[string(destination)] {
				addMove(next, destination)
			}
		}
		isVisited[string(destination)] = true
	}
	return keys, nil
}

// isMovedBy reports whether r is shown, and is the row that move gave its key: the only row that the key has had, one that
// the same commit created, or one with the mark of source.
func (r *Row) isMovedBy(move *Version, source uint32) bool {
	return r.IsShown() && (r.GetGeneration() == 0 || slices.ContainsFunc(selectGeneration(r.GetPresence(), r.GetGeneration()), func(version Version) bool {
		return version.Priority != commit.Pending && (version.Dot == move.Dot || version.GetOrigin() == move.GetOrigin() || version.getSource() == source)
	}))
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
}

// IsCopyOfDeletedRow reports whether only the run copied of a migration has inserted r, and had not seen the deletion of
// original, the row with the same key in the dropped table source. Such a row is suppressed too.
func (r *Row) IsCopyOfDeletedRow(copied schema.Copy, source *schema.Table, original *Row) bool {
	presence := r.GetPresence()
	return len(presence) == 1 && r.IsShown() && presence[0].Kind == commit.KindWrite &&
		presence[0].Clock > copied.CreationClock && presence[0].Clock < copied.DropClock &&
		slices.ContainsFunc(original.ListDeletions(), func(dot causal.Dot) bool { return !copied.Seen.Covers(dot) && !source.Drop.Seen.Covers(dot) })
}
