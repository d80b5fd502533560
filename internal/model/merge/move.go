package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
)

// This file holds the rules for the conflicts of primary key updates; see moveRecord.

// HasCompetingMoves reports whether a primary key update is concurrent with a deletion, or with an update to another key.
func (r *Row) HasCompetingMoves() bool {
	presence := r.GetPresence()
	return len(presence) > 1 && slices.ContainsFunc(presence[1:], func(version Version) bool {
		return !bytes.Equal(getMoveRecord(version.Value), getMoveRecord(presence[0].Value))
	})
}

// keepCompetingMoves keeps open the conflict between the primary key updates of previous, the row's presence before
// a step that does not decide that conflict.
func (d *Draft) keepCompetingMoves(previous []Version) {
	if !(&Row{Versions: previous}).HasCompetingMoves() || d.row.HasCompetingMoves() {
		return
	}
	for _, version := range previous {
		d.proposeMoveRecord(version)
	}
}

// keepDeletionsOfMovedRow keeps the pending deletions that the step's change had not seen in a conflict, if the step
// gave their row another key.
func (d *Draft) keepDeletionsOfMovedRow() {
	if !d.previous.IsShown() || getMoveRecord(d.row.Versions[0].Value).getDestination(d.previous.GetGeneration()) == nil {
		return
	}
	for index, version := range d.previous.GetPresence() {
		if version.IsDeletion() && d.relations[index] == relationEdit && d.row.findVersion(version.GetReference()) < 0 &&
			!bytes.Equal(getMoveRecord(version.Value), getMoveRecord(d.row.Versions[0].Value)) {
			d.proposeMoveRecord(version)
		}
	}
}

// proposeMoveRecord writes the record of a presence version again, if it competes with the row's.
func (d *Draft) proposeMoveRecord(version Version) {
	_, spelling := splitPresence(version.Value)
	version.Value = joinPresence(getMoveRecord(version.Value), d.row.IsDeleted(), spelling)
	d.proposePresence(version)
}

// recordWithdrawnMove applies after the step has superseded withdrawn, pending presence versions. If one gave the deleted
// row another key, the deletions record that copy. It can return there, and must then conflict with a late deletion.
func (d *Draft) recordWithdrawnMove(withdrawn []Version) {
	index := slices.IndexFunc(withdrawn, func(version Version) bool { return version.GetMove() != nil })
	if index < 0 || !d.row.IsDeleted() || d.row.hasDeleteConflict(d.table) {
		return
	}
	d.rewriteSelected(func(version *Version) bool { return !isColumn(version.Column) })
	for position, version := range d.row.GetPresence() {
		if version.GetMove() == nil {
			d.row.Versions[position].Value = replaceMoveRecord(version.Value, getMoveRecord(withdrawn[index].Value).markCopied())
		}
	}
}

// findMove returns the presence version that gave the row of the given generation another key, or nil. It skips a
// move that was undone.
func (t *Timeline) findMove(generation uint32) (move *Version) {
	presence := (&Row{Versions: t.listVersions()}).GetPresence()
	slices.SortStableFunc(presence, func(left, right Version) int { return cmp.Compare(left.Clock, right.Clock) })
	for _, version := range presence {
		if getMoveRecord(version.Value).getDestination(generation) != nil {
			move = cmp.Or(move, &version)
		} else if version.Generation == generation && version.Priority != commit.Pending && !version.IsDeletion() {
			move = nil
		}
	}
	return move
}

// FollowMoves makes the change record the last key of a row that the branch moved more than once, since a merge writes
// none of the keys in between. timeline is that of the change's key, and readTimeline returns the branch's for another.
func (c *BranchChange) FollowMoves(timeline *Timeline, readTimeline func(key []byte) (Timeline, error)) error {
	generation := c.Before.GetGeneration()
	c.findRemovedRow(timeline, generation)
	c.supersededReplacement = c.findSupersededReplacement(timeline)
	// A later row can have left the key too, and its record does not apply to the node.
	last := getMoveRecord(c.After.Versions[0].Value)
	if !c.Before.IsShown() || last.getDestination(generation) == nil && (!last.isAboutRowAfter(generation) || timeline.findMove(generation) == nil) {
		return nil
	}
	var record moveRecord
	for move, moved := timeline.findMove(generation), generation; move != nil; {
		destination := bytes.Clone(getMoveRecord(move.Value).getDestination(moved))
		record = getMoveRecord(c.Before.Versions[0].Value).addMove(generation, destination)
		next, err := readTimeline(destination)
		if err != nil {
			return err
		}
		versions := next.listVersions()
		arrival := slices.IndexFunc(versions, func(version Version) bool { return version.Dot == move.Dot })
		if arrival < 0 {
			break
		}
		moved = versions[arrival].Generation
		// Each move is later than the one before it, so the loop ends.
		if later := next.findMove(moved); later != nil && later.Clock > move.Clock {
			move = later
		} else if move = nil; !next.row.IsShown() || next.row.GetGeneration() != moved && next.row.Versions[0].Origin.IsZero() {
			record = getMoveRecord(c.Before.Versions[0].Value) // the branch deleted the row in the end
			c.findRemovedRow(&next, moved)
		}
	}
	c.After = &Row{Versions: slices.Clone(c.After.Versions)}
	for index, version := range c.After.GetPresence() {
		if bytes.Equal(getMoveRecord(version.Value), getMoveRecord(timeline.row.Versions[0].Value)) {
			c.After.Versions[index].Value = replaceMoveRecord(version.Value, record)
		}
	}
	return nil
}
