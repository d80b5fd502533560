package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
)

// A key update of formats 1 to 3 is a deletion and a new row, which a Planner cannot relate. This file opens the conflicts that those
// formats did where the two would have been one row.

// hasMovedAway reports whether such a key update can have deleted the selected row. A record holds only its last.
func (p *Planner) hasMovedAway() bool {
	return p.before.IsDeleted() && slices.ContainsFunc(p.storedRecord.GetPresence(), func(version Version) bool {
		return len(legacymove.ReadRecord(version.Value)) > 0 && !version.isDrafted() &&
			(version.Generation > p.generation || legacymove.ReadRecord(version.Value).GetDestination(p.generation) != nil) && p.getRelation(&version) == relationEdit
	})
}

// contestMove is withholdDeletion for a row that has moved away. An effective deletion would hide it under its new key, with any edit.
// A pending one without the record of the move competes with that move.
func (p *Planner) contestMove(deletions []Version) {
	for _, deletion := range deletions {
		pending := Version{Value: presenceValue{flags: flagDeleted, spelling: getSpelling(deletion.Value)}.encode()}
		pending.Origin = deletion.GetOrigin()
		p.writePresenceVersion(pending)
	}
	p.getOutcome().IsWithheld = true
}

// repeatMoveRecord gives presence the record of the last key update of an earlier row. Without it, presence would count as a removal
// that had not seen that update, and hide the row under its new key.
func (p *Planner) repeatMoveRecord(presence Version) Version {
	if presence.Generation == 0 || presence.GetOwnMove() != nil {
		return presence
	}
	repeated := p.newPresence(decodePresence(presence.Value), presence.Generation)
	record := legacymove.ReadRecord(repeated.Value)
	if generation, destination := (&legacymove.Version{Record: record}).GetMovedGeneration(); destination != nil && generation < presence.Generation {
		presence.Value, presence.Marks = repeated.Value, commit.NewMarks(presence.getMarks().OverrideMarks(repeated.getMarks()))
	}
	return presence
}
