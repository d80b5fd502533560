package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
)

// A key update of formats 1 to 3 is a deletion and a new row, which a Planner cannot relate. This file opens the conflicts that those
// formats did where the two would have been one row.

// hasMovedAway reports whether such a key update can have deleted the selected row. A record holds only its last.
func (p *Planner) hasMovedAway() bool {
	return p.before.IsDeleted() && slices.ContainsFunc(p.storedRecord.GetPresence(), func(version Version) bool {
		record := legacymove.ReadRecord(version.Value)
		return len(record) > 0 && !version.isDrafted() && p.getRelation(&version) == relationEdit &&
			(version.Generation > p.generation || record.GetDestination(p.generation) != nil || p.deletesOriginalOf(record))
	})
}

// hadMovedAway reports whether a move of the selected row, which is deleted, is only in its history. The revert of a move supersedes
// its record even if it leaves the copy shown.
func (p *Planner) hadMovedAway() bool {
	return p.before.IsDeleted() && slices.ContainsFunc(p.getTimeline().records, func(record Supersession) bool {
		return slices.ContainsFunc(record.Versions, func(version Version) bool {
			return !isColumn(version.Column) && version.Value != nil && version.HasMovedRow(p.generation) && p.getRelation(&version) == relationEdit
		})
	})
}

// deletesOriginalOf reports whether the step has written a deletion of the selected row whose author had not seen move. It then means the
// moved row, even if a copy has had the old key since.
func (p *Planner) deletesOriginalOf(move legacymove.Record) bool {
	return slices.ContainsFunc(p.row.GetPresence(), func(deletion Version) bool {
		return deletion.isDrafted() && deletion.isEffectiveDeletion() && legacymove.ReadRecord(deletion.Value) == nil
	}) && move.IsAboutRow(p.generation)
}

// contestMove is withholdDeletion for a row that has moved away. An effective deletion would hide it under its new key, with any edit.
// A pending one without the record of the move competes with that move.
func (p *Planner) contestMove(deletions []Version) {
	for _, deletion := range deletions {
		presence := presenceValue{flags: flagDeleted, spelling: getSpelling(deletion.Value)}
		if record := legacymove.ReadRecord(deletion.Value); isMoveOfEarlierRow(record, p.generation) { // see repeatMoveRecord
			presence.move = record
		}
		if p.getConstraint().HasShownCopy && deletion.GetMove() == nil {
			// This one opens a conflict only if a revert of the move returns the row.
			presence.move, presence.flags = p.storedRecord.ReadMoves().GetLatestRecord(), flagDeleted|flagExact
		}
		p.recordMovedIdentity(&deletion)
		pending := Version{Value: presence.encode()}
		pending.Origin = deletion.GetOrigin()
		p.writePresenceVersion(pending.withMoveOf(&deletion))
	}
	p.getOutcome().IsWithheld, p.getOutcome().HasMovedAway = true, true
}

// recordMovedIdentity sets RowOutcome.MovedIdentity if deletion has a trace of a move. The selected row can have another identity, or none.
func (p *Planner) recordMovedIdentity(deletion *Version) {
	if marks := deletion.getMarks().SelectSubject(ownSubject); len(marks) > 0 && (deletion.hasMoveData() || p.storedRecord.ReadMoves() != nil) {
		p.getOutcome().MovedIdentity = marks[0].Identity
	}
}

// contestCopy adds a step that gives the selected row a pending deletion for each of origins, which deleted its original.
func (p *Planner) contestCopy(origins []causal.Dot) {
	for _, origin := range origins {
		p.beginStep()
		p.withholdDeletion(Version{Value: presenceDeleted, Annotation: commit.Annotation{Origin: origin}})
		if !origin.IsZero() {
			p.getOutcome().Causes = append(p.getOutcome().Causes, origin)
		}
	}
}

// recordDeletedCopy follows the revert of the move that wrote the selected row, if another commit has deleted that copy. The values that a resolution has
// restored stay in its conflict. A later row of formats 1 to 3 hides that conflict, so the outcome then names the original, which needs one.
func (p *Planner) recordDeletedCopy(target *rowEffect) {
	if p.before.IsShown() || !target.Written.HasPreviousKey() {
		return
	}
	for _, version := range p.before.Versions {
		if isColumn(version.Column) && version.Kind == commit.KindResolution && version.Dot != target.Dot && p.row.findVersion(version.GetReference()) < 0 {
			p.row.AddVersion(version)
		}
	}
	if p.generation < p.GetRecord().getLegacyGeneration() {
		p.getOutcome().DeletedCopySources = target.Written.ReadMoves().ListSources()
	}
}

// withMoveOf returns v, the pending copy of deletion, with the record of the key update that deletion is part of, if any.
// A concurrent deletion of the row then suppresses its copy.
func (v Version) withMoveOf(deletion *Version) Version {
	if deletion.GetMove() != nil {
		v.Value = replaceMoveRecord(v.Value, legacymove.ReadRecord(deletion.Value))
		v.Marks = commit.NewMarks(deletion.getMarks().SelectSubject(legacymove.DepartureSubject))
	}
	return v
}

// isRestoreOfCopy reports whether affirmation can be how format 3 restored the selected row; see Draft.RestoreSuppressed.
func (p *Planner) isRestoreOfCopy(affirmation *Version) bool {
	return affirmation.isKeptByResolution() && !affirmation.HasFlag(FlagAffirmation) && p.before.HasPreviousKey() &&
		slices.ContainsFunc(p.before.Versions, func(version Version) bool { return isColumn(version.Column) && version.Dot == affirmation.Dot })
}

// keepMovedRowsShown ends a step. It gives the stored record of moves to each new presence version that would suppress a moved row. Such a
// version stands for the removal of another row, or else contestMove has withheld it. Only a revert can put a removal in effect again.
func (p *Planner) keepMovedRowsShown() {
	stored := p.storedRecord.ReadMoves()
	if stored == nil {
		return
	}
	p.editRecord(func(record *Record) {
		for _, removal := range record.ListSuppressingVersions() {
			isRepeated := hasOrigin(p.storedRecord.ListSuppressingVersions(), removal.Origin) || p.stamp.Kind == commit.KindRevert && !removal.Origin.IsZero()
			if removal.isDrafted() && !isRepeated && stored.IsSuppressing(removal.readMove()) && removal.GetOwnMove() == nil {
				record.Versions[record.findVersion(removal.GetReference())].Value = replaceMoveRecord(removal.Value, stored.GetLatestRecord())
			}
		}
	})
}

// omitMove makes the change's move of the selected row a deletion by origin, which has deleted the copy. It does nothing if origin is zero.
func (p *Planner) omitMove(origin causal.Dot) {
	if origin.IsZero() {
		return
	}
	prior, _ := p.storedRecord.ReadMoves().RepeatRecord()
	p.editRecord(func(record *Record) {
		for index := range record.GetPresence() {
			if version := &record.Versions[index]; version.isDrafted() && version.HasMovedRow(p.generation) {
				if version.Value = replaceMoveRecord(version.Value, prior); version.Generation == p.generation {
					version.Origin = origin
				}
			}
		}
	})
}

// MovesRow reports whether the steps so far have written a deletion of the selected row, pending or not, that is part of a key update.
func (p *Planner) MovesRow() bool {
	return slices.ContainsFunc(p.row.GetPresence(), func(version Version) bool {
		return version.isDrafted() && version.IsDeletion() && version.HasMovedRow(p.generation)
	})
}

// repeatMoveRecord gives presence the record of the last key update of an earlier row. Without it, presence would count as a removal
// that had not seen that update, and hide the row under its new key. It does count as one if the step has superseded such a removal.
func (p *Planner) repeatMoveRecord(presence Version) Version {
	if presence.Generation == 0 || presence.GetOwnMove() != nil {
		return presence
	}
	for _, removal := range p.storedRecord.ListSuppressingVersions() {
		if removal.Generation == presence.Generation && removal.Generation == p.generation && p.row.findVersion(removal.GetReference()) < 0 {
			presence.Value = replaceMoveRecord(presence.Value, legacymove.ReadRecord(removal.Value))
			return presence
		}
	}
	repeated := p.newPresence(decodePresence(presence.Value), presence.Generation)
	if isMoveOfEarlierRow(legacymove.ReadRecord(repeated.Value), presence.Generation) {
		presence.Value, presence.Marks = repeated.Value, commit.NewMarks(presence.getMarks().OverrideMarks(repeated.getMarks()))
	}
	return presence
}

func isMoveOfEarlierRow(record legacymove.Record, generation uint32) bool {
	movedGeneration, destination := (&legacymove.Version{Record: record}).GetMovedGeneration()
	return destination != nil && movedGeneration < generation
}

// revertSettledMoves gives each presence version the record that it had before target settled the moves or deleted the row, which reopens their conflict.
func (p *Planner) revertSettledMoves(target *RevertTarget) {
	if !target.Superseded.HasCompetingMoves() && (target.Kind == commit.KindWrite || target.Written.ReadMoves() == nil) {
		return
	}
	p.editRecord(func(record *Record) {
		for _, prior := range target.Superseded.GetPresence() {
			move := legacymove.ReadRecord(prior.Value)
			for _, settled := range record.removeVersions(func(version *Version) bool {
				return (version.Dot == target.Dot || version.isDrafted()) && version.isCopyOf(&prior) && !bytes.Equal(legacymove.ReadRecord(version.Value), move)
			}) {
				settled.Value = replaceMoveRecord(settled.Value, move)
				p.addToRecord(record, settled, settled.Priority)
			}
		}
	})
}

// HasMoveData reports whether a key update of formats 2 and 3 has left a trace in the record, before or after the steps so far.
func (d *Draft) HasMoveData() bool {
	return d.storedRecord.ReadMoves() != nil || d.row.ReadMoves() != nil || (&Row{Versions: d.otherRows}).ReadMoves() != nil
}

// omitOwnMove returns deletion, of the row that the target put in place of one that it moved, with the record from before that move.
// The revert returns the moved row itself, so a deletion of that must no longer follow the record.
func (t *RevertTarget) omitOwnMove(deletion Version) Version {
	if !deletion.HasMovedRow(deletion.Generation-1) || !slices.ContainsFunc(t.Written.GetPresence(), func(written Version) bool {
		return written.HasMovedRow(deletion.Generation - 1)
	}) {
		return deletion
	}
	prior, _ := t.Superseded.ReadMoves().RepeatRecord()
	deletion.Value = replaceMoveRecord(deletion.Value, prior)
	return deletion
}

// markCopyRemoval gives deletion the mark that Draft.NewDeletion omits if the arrival that the target wrote is deleted already; see Row.hasDeletedArrival.
func (e *rowEffect) markCopyRemoval(deletion Version) Version {
	if e.Written.HasPreviousKey() && !deletion.hasMoveData() {
		deletion.Marks = commit.NewMarks(slices.Concat(deletion.getMarks(), e.Written.ReadMoves().MarkRemoval()))
	}
	return deletion
}

// hasSeenRemoval reports whether removal suppressed a moved row before the target. The revert of a move returns its row even if the copy has been
// removed since.
func (t *RevertTarget) hasSeenRemoval(removal Version) bool {
	return t.Superseded.HasCompetingMoves() && len(t.Superseded.ListSuppressingVersions()) > 0 ||
		!removal.isDrafted() && removal.Clock > MaxMarkerChecksum && removal.Clock < t.Clock
}
