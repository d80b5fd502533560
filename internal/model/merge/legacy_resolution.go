package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
)

// This file resolves the conflicts of the key updates of formats 2 and 3; see package legacymove.

// settleMoves ends a step that decides the presence of the selected row. It gives all presence versions one record of moves, which closes the
// conflict between such key updates.
func (d *Draft) settleMoves() { d.settleMovesFrom(0) }

// settleMovesFrom is settleMoves for a step that leaves open the conflicts of the rows before firstGeneration.
func (d *Draft) settleMovesFrom(firstGeneration uint32) {
	if !slices.ContainsFunc(d.storedRecord.GetPresence(), func(version Version) bool { return legacymove.ReadRecord(version.Value) != nil }) {
		return
	}
	move := d.storedRecord.ReadMoves().GetLatestRecord()
	if d.row.IsShown() || d.stored.IsShown() {
		move = move.MarkCopied(d.generation)
	}
	d.editRecord(func(record *Record) {
		for _, version := range record.removeVersions(func(version *Version) bool {
			return !isColumn(version.Column) && version.Generation >= firstGeneration && !bytes.Equal(legacymove.ReadRecord(version.Value), move)
		}) {
			version.Value = replaceMoveRecord(version.Value, move)
			d.addToRecord(record, version, version.Priority)
		}
	})
}

// IdentifyMovedRow returns the identities that the row whose Row.ListSources is sources had in the record, which it has left.
func (t *Timeline) IdentifyMovedRow(sources []uint32) (identities []uint32) {
	for _, version := range (&Row{Versions: t.listVersions()}).GetPresence() {
		if slices.Contains(sources, GetDefaultIdentity(t.row.BirthKey, version.Generation)) {
			identities = append(identities, (&Row{Versions: []Version{version}}).GetIdentity(t.row.BirthKey))
		}
	}
	return identities
}

// KeepDeletionOf is KeepDeletion of key for the suppressed row with the given sources. It reports whether removals that suppress only
// other rows remain.
func (d *Draft) KeepDeletionOf(key []byte, sources []uint32) (hasOtherRemovals bool) {
	isOwn := func(generation uint32) bool { return slices.Contains(sources, GetDefaultIdentity(key, generation)) }
	suppressing := d.row.ListSuppressingVersions()
	others := slices.DeleteFunc(slices.Clone(suppressing), func(removal Version) bool {
		return slices.ContainsFunc(d.row.ReadMoves().ListRemovedGenerations(removal.readMove()), isOwn)
	})
	if d.KeepDeletion(); len(others) == len(suppressing) {
		return false
	}
	for _, removal := range others {
		d.row.AddVersion(removal)
	}
	return len(others) > 0
}

// HasMovedRow reports whether v, a presence version, records a key update of the row with the given generation.
func (v *Version) HasMovedRow(generation uint32) bool {
	return legacymove.ReadRecord(v.Value).GetDestination(generation) != nil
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
	presence, record := suppressing[index], d.row.ReadMoves().GetLatestRecord()
	d.supersede(func(version *Version) bool {
		return !isColumn(version.Column) || version.Generation == d.generation && d.table.GetPosition(version.Column) >= 0
	})
	d.resumeGeneration(presence.Generation)
	presence.Value = replaceMoveRecord(presence.Value, record)
	d.rewrite(presence, commit.Direct)
	return true
}

// resumeGeneration passes the key back to the row of the given generation, as a new row with the edits that survived its removal.
func (d *Draft) resumeGeneration(generation uint32) {
	d.generation++
	for _, version := range d.row.removeVersions(func(version *Version) bool { return version.Generation == generation }) {
		version.Generation = d.generation
		d.rewrite(version, version.Priority)
	}
}

// listContestedMoves returns an unstamped deletion with the record of each move that operation supersedes, if its row is suppressed, or is an earlier
// one and deletion has another record. Without those, deleting the key's present row would show the moved one, or end the conflict of its moves.
// Without their origins, a row that the same commit inserts under the new key would pass for the moved one.
func (d *Draft) listContestedMoves(operation *commit.Operation, deletion *Version) (contested []Version) {
	moves := d.row.ReadMoves()
	for index, move := range moves {
		version := &d.row.Versions[index]
		competesForEarlierRow := isMoveOfEarlierRow(move.Record, d.generation) && !slices.Equal(move.Record, legacymove.ReadRecord(deletion.Value))
		if slices.Contains(operation.Supersedes, version.GetReference()) && (competesForEarlierRow ||
			slices.ContainsFunc(moves, func(removal legacymove.Version) bool { return moves[index : index+1].IsSuppressing(&removal) })) {
			presence := presenceValue{move: move.Record, flags: flagDeleted, spelling: getSpelling(version.Value)}
			marks := commit.NewMarks(version.getMarks().SelectSubject(legacymove.DepartureSubject))
			contested = append(contested, Version{Value: presence.encode(), Annotation: commit.Annotation{Marks: marks, Origin: version.GetOrigin()}})
		}
	}
	return contested
}

// isPendingDeletionOfEarlierRow reports whether version, a presence of the selected row, can be one. A merge of format 3 gave it the
// generation of the key's present row, but not the record of the move that took the deleted row away.
func (d *Draft) isPendingDeletionOfEarlierRow(version *Version) bool {
	if !version.IsDeletion() || version.Priority != commit.Pending {
		return false
	}
	return version.Generation < d.generation || version.hidesEarlierRows() && legacymove.ReadRecord(version.Value) == nil && d.row.HasCompetingMoves()
}

// keepSuppression ends a step that can have closed the range of a move or of its removal. The two can then be in different rows, where they
// open no conflict and so suppress nothing. A pending deletion with the other record puts the last row into that conflict,
// if isInEffect is true for a removal.
func (d *Draft) keepSuppression(isInEffect func(removal Version) bool) {
	isDormant := func(record *Record) bool {
		return record.HasCompetingMoves() && len(record.ListSuppressingVersions()) > 0 && !record.hasRowWithCompetingMoves()
	}
	if !d.HasMoveData() || isDormant(d.storedRecord) {
		return
	}
	d.editRecord(func(record *Record) {
		if !isDormant(record) || !slices.ContainsFunc(record.ListSuppressingVersions(), isInEffect) {
			return
		}
		last, presence := record.SelectLastRow().Versions[0], record.GetPresence()
		other := presence[slices.IndexFunc(presence, func(version Version) bool {
			return !bytes.Equal(legacymove.ReadRecord(version.Value), legacymove.ReadRecord(last.Value))
		})]
		d.addToRecord(record, Version{
			Value: presenceValue{move: legacymove.ReadRecord(other.Value), flags: flagDeleted, spelling: getSpelling(last.Value)}.encode(),
			Annotation: commit.Annotation{
				Generation: last.Generation, Origin: other.getFirstWriter(), Marks: commit.NewMarks(other.getMarks().SelectSubject(legacymove.DepartureSubject)),
			},
		}, commit.Pending)
	})
}

// RecordUncertainMove adds a step that gives legacymove.NewUncertainRecord to the selected row's only presence, if that is a deletion by the commit
// deleter, as format 1 wrote it. A key update of that format differs in nothing from a deletion and an insert.
func (d *Draft) RecordUncertainMove(deleter causal.Dot, destination []byte) {
	presence := d.storedRecord.GetPresence()
	if len(presence) != 1 || presence[0].Dot != deleter || !presence[0].isEffectiveDeletion() || presence[0].Generation > 0 || presence[0].hasMoveData() {
		return
	}
	d.beginStep()
	deletion := presence[0]
	deletion.Value = replaceMoveRecord(deletion.Value, legacymove.NewUncertainRecord(destination))
	d.supersedeRegister(commit.PresenceColumn)
	d.rewrite(deletion, deletion.Priority)
}

// ContestReturnedOriginal adds a step that keeps, as a pending one, the deletion that a move had made of the selected row. That row has returned.
func (d *Draft) ContestReturnedOriginal() {
	d.beginStep()
	live := d.row.Versions[0].Value
	pending := presenceValue{move: legacymove.ReadRecord(live), flags: flagDeleted, spelling: getSpelling(live)}
	d.rewrite(Version{Value: pending.encode(), Annotation: commit.Annotation{Origin: d.stored.Versions[0].GetOrigin()}}, commit.Pending)
}
