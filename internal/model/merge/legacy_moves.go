package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/value"
)

// This file connects rows to package legacymove.

func (v *Version) readMove() *legacymove.Version {
	return &legacymove.Version{
		Dot: v.Dot, Origin: v.Origin, Kind: v.Kind, Priority: v.Priority, Generation: v.Generation,
		Marks: v.Marks.GetList(), Record: legacymove.ReadRecord(v.Value), IsDeletion: v.IsDeletion(), IsExact: v.HasFlag(flagExact),
		IsLaterInsert: v.HasFlag(FlagTagged) || v.HasFlag(flagExact) && v.Kind == commit.KindWrite && v.Origin.IsZero(),
	}
}

// hasMoveData reports whether v, a presence version, has a record or a mark that package legacymove reads.
func (v *Version) hasMoveData() bool {
	return legacymove.ReadRecord(v.Value) != nil || slices.ContainsFunc(v.Marks.GetList(), legacymove.IsMoveMark)
}

func (v *Version) isArrival() bool {
	return slices.ContainsFunc(v.Marks.GetList(), func(mark commit.Mark) bool { return mark.Subject == legacymove.SourceSubject })
}

// ReadMoves returns the presence of the row, or nil if no key update of formats 2 and 3 has left a trace in it.
func (r *Row) ReadMoves() legacymove.Presence {
	for index := range r.GetPresence() {
		if r.Versions[index].hasMoveData() {
			return r.convertPresence()
		}
	}
	return nil
}

// ReadMoves is Row.ReadMoves for all rows.
func (r *Record) ReadMoves() legacymove.Presence { return r.asRow().ReadMoves() }

func (r *Row) convertPresence() (presence legacymove.Presence) {
	for _, version := range r.GetPresence() {
		converted := version.readMove()
		converted.IsLosingInsert = r.holdsLosingKeyWrite(&version)
		presence = append(presence, *converted)
	}
	return presence
}

// replaceMoveRecord returns a presence value with another record.
func replaceMoveRecord(presence value.Value, move legacymove.Record) value.Value {
	decoded := decodePresence(presence)
	decoded.move = move
	return decoded.encode()
}

// GetMove returns the row's new key if v, a presence version, is the deletion of a move, or else nil.
func (v *Version) GetMove() []byte {
	return legacymove.ReadRecord(v.Value).GetDestination(v.Generation)
}

// GetOwnMove returns the new key of the row that v, a presence version, deleted or replaced, or nil if that row did not move.
func (v *Version) GetOwnMove() []byte {
	if v.IsDeletion() {
		return v.GetMove()
	}
	return legacymove.ReadRecord(v.Value).GetDestination(v.Generation - 1)
}

// HasPreviousKey reports whether the row is an arrival.
func (r *Row) HasPreviousKey() bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.isArrival() })
}

// HasCompetingMoves is legacymove.Presence.HasCompetingMoves.
func (r *Row) HasCompetingMoves() bool {
	return len(r.GetPresence()) > 1 && r.ReadMoves().HasCompetingMoves()
}

// IsDeletionOfEarlierRow reports whether presence is an effective deletion that does not hide the row, because that is an arrival.
func (r *Row) IsDeletionOfEarlierRow(presence *Version) bool {
	return presence.isEffectiveDeletion() && presence.Generation < r.ReadMoves().GetFirstGeneration()
}

// HasOnlyEarlierDeletions reports whether the row is shown beside the deletion of an earlier row, and has no pending one of its own.
func (r *Row) HasOnlyEarlierDeletions() bool {
	return r.IsShown() && len(r.ListDeletions()) > 0 &&
		!slices.ContainsFunc(selectGeneration(r.GetPresence(), r.GetGeneration()), func(version Version) bool { return version.IsDeletion() })
}

// ListSuppressingVersions returns the presence versions that deleted or replaced a row with a concurrent move.
func (r *Row) ListSuppressingVersions() []Version {
	moves := r.ReadMoves()
	return slices.DeleteFunc(slices.Clone(r.GetPresence()), func(version Version) bool { return !moves.IsSuppressing(version.readMove()) })
}

// ListRemovalsOfMovedRows returns, as Tombstone.Deletions does, the commits that deleted or replaced a row which a concurrent commit moved.
func (t *Timeline) ListRemovalsOfMovedRows() (removals []causal.Dot) {
	moves := t.row.ReadMoves()
	for _, version := range (&Row{Versions: t.listVersions()}).GetPresence() {
		if version.GetOwnMove() == nil && moves.HasRemovedMovedRow(version.readMove(), t.row.findVersion(version.GetReference()) >= 0) {
			removals = append(removals, version.Dot, version.GetOrigin())
		}
	}
	return removals
}

// FindSuppressedKeys is legacymove.Presence.FindSuppressedRows for r, the record at key. getRecord needs to return only
// presence versions, valid until its next call.
func (r *Record) FindSuppressedKeys(key []byte, getRecord func(key []byte) (*Record, error)) (ids []RowID, untraced []legacymove.SourceName, _ error) {
	if !r.hasRowWithCompetingMoves() {
		return nil, nil, nil
	}
	arrivals, untraced, err := r.ReadMoves().FindSuppressedRows(key, func(key []byte) (stored legacymove.StoredRecord, _ error) {
		record, err := getRecord(key)
		if err != nil {
			return stored, err
		}
		for row := range record.IterateRows() {
			if row.IsShown() {
				stored.LiveRows = append(stored.LiveRows, row.convertPresence())
			}
		}
		stored.Presence = record.asRow().convertPresence()
		return stored, nil
	})
	for _, arrival := range arrivals {
		ids = append(ids, RowID(arrival))
	}
	slices.SortFunc(ids, RowID.Compare)
	return slices.Compact(ids), untraced, err
}

// HasCompetingMoves is Row.HasCompetingMoves for all rows.
func (r *Record) HasCompetingMoves() bool { return r.asRow().HasCompetingMoves() }

// HasPreviousKey reports whether any row is an arrival.
func (r *Record) HasPreviousKey() bool { return r.asRow().HasPreviousKey() }

// ListSuppressingVersions is Row.ListSuppressingVersions for all rows.
func (r *Record) ListSuppressingVersions() []Version { return r.asRow().ListSuppressingVersions() }

// hasRowWithCompetingMoves reports whether the record is in a delete conflict over a move, by which package derive finds it. In format 4,
// two of its rows can have different records without one.
func (r *Record) hasRowWithCompetingMoves() bool {
	for row := range r.IterateRows() {
		if row.HasCompetingMoves() {
			return true
		}
	}
	return false
}

// IsRevertedCopy reports whether the revert of a move has deleted the row, its arrival, and so has returned the original.
func (r *Row) IsRevertedCopy() bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.HasFlag(FlagDeletesCopy) && !version.HasFlag(FlagRowless) && version.isEffectiveDeletion() && version.hasMoveData()
	})
}

// hasDeletedArrival is HasDeletedCopy for the revert of a move. It also counts a pending deletion, and one that arrived after a resolution.
func (r *Row) hasDeletedArrival() bool {
	return r.IsRevertedCopy() && slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.IsDeletion() && version.Kind != commit.KindResolution && !version.HasFlag(FlagDeletesCopy|FlagRowless|FlagRepeated)
	})
}

// ListMoveSources returns the names that the deleted row had under its previous keys, if it is an arrival.
func (t *Tombstone) ListMoveSources() []uint32 {
	return (&Row{Versions: t.inserts}).ReadMoves().ListSources()
}

// addCausesBeforeReturn adds the deletions that removed row under the generation that it had before a move and its revert.
func (t *Tombstone) addCausesBeforeReturn(row *Row) {
	moves := row.ReadMoves()
	for _, deletion := range t.Deletions {
		if !deletion.HasFlag(FlagRowless) && !slices.Contains(t.Causes, deletion.GetOrigin()) &&
			slices.ContainsFunc(moves, func(live legacymove.Version) bool { return live.HasReturnedFrom(deletion.Generation) }) {
			t.Causes = append(t.Causes, deletion.GetOrigin())
		}
	}
}
