package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Keep adds a step that resolves the update conflict of column, and of the other columns of its group, for what they show.
func (d *Draft) Keep(column *schema.Column) {
	if !column.IsStored {
		d.chooseSpelling(d.stored.Versions[0].GetID())
		return
	}
	d.resolveGroup(column, func(member *schema.Column) *Version { return d.stored.FindShown(d.table, member) })
}

// Choose is Keep for the write with the given ID, which is among ListCompetingVersions. timeline is that of the stored row. If the write
// was made before its node knew the group, the other columns get the values that its author saw. Choose returns
// ErrContentCollected, and changes nothing, if those are gone.
func (d *Draft) Choose(column *schema.Column, id commit.VersionID, timeline *Timeline) error {
	if !column.IsStored {
		d.chooseSpelling(id)
		return nil
	}
	chosen := map[*schema.Column]*Version{}
	for _, member := range d.table.Columns {
		register := d.stored.GetRegister(member.ID)
		if !isInGroupOf(member, column) || len(register) == 0 {
			continue
		}
		if index := findWrite(register, id); index >= 0 {
			chosen[member] = &register[index]
			continue
		}
		if implied, _ := d.stored.findImpliedVersion(member); member.IsAddedToGroup || implied != nil && implied.GetID() == id {
			continue // the author lacked the column
		}
		var seen Row
		competing := d.stored.ListCompetingVersions(d.table, column)
		if err := timeline.rewindCompetitors(&seen, &competing[findWrite(competing, id)]); err != nil {
			return err
		}
		// An added column had no version if the records of its writers show none.
		if chosen[member] = seen.FindShown(d.table, member); chosen[member] == nil &&
			(!member.IsAdded || slices.ContainsFunc(register, func(version Version) bool { return timeline.findRecord(version.Dot) == nil })) {
			return ErrContentCollected
		}
	}
	d.resolveGroup(column, func(member *schema.Column) *Version { return chosen[member] })
	return nil
}

// rewindCompetitors sets past to the row without the commits that wrote the cell of version concurrently with it.
func (t *Timeline) rewindCompetitors(past *Row, version *Version) error {
	isCompetitor := map[causal.Dot]bool{}
	for _, other := range t.listVersions() {
		isCompetitor[other.Dot] = isCompetitor[other.Dot] || other.Column == version.Column
	}
	for seen := []causal.Dot{version.GetOrigin()}; len(seen) > 0; seen = seen[1:] {
		if record := t.findRecord(seen[0]); record != nil && isCompetitor[seen[0]] {
			for _, superseded := range record.Versions {
				seen = append(seen, superseded.Dot)
			}
		}
		delete(isCompetitor, seen[0])
	}
	return t.Rewind(past, func(dot causal.Dot) bool { return isCompetitor[dot] })
}

// resolveGroup leaves in column and in the other columns of its group the result of getOutcome, or their Fill if that is nil.
func (d *Draft) resolveGroup(column *schema.Column, getOutcome func(member *schema.Column) *Version) {
	d.beginStep()
	for _, member := range d.table.Columns {
		if isInGroupOf(member, column) {
			outcome := *cmp.Or(getOutcome(member), &Version{Column: member.ID, Value: member.WrittenFill})
			outcome.Generation = d.generation
			// Writing a Fill that is no row's value would close its conflict.
			if d.supersedeRegister(member.ID); member == column || !member.HasRowDefault || getOutcome(member) != nil {
				d.rewrite(outcome, commit.Direct)
			}
		}
	}
}

// Delete adds a step that deletes the row, shown or not, with its competing versions. The hidden versions of
// keptColumns stay in a conflict.
func (d *Draft) Delete(keptColumns ...commit.ColumnID) {
	d.beginStep()
	presence := d.row.choosePresence()
	if d.row.IsShown() {
		presence = markMoveCopied(presence, d.generation) // a pending key update has shown the row under both keys
	}
	var shown commit.Operation
	builder := writeBuilder{operation: &shown, table: d.table, row: d.stored, generation: d.generation}
	for _, id := range keptColumns {
		if column := FindColumn(d.table, id); d.stored.IsShown() && column.Drop == nil {
			builder.supersedeSeen(column)
		}
	}
	d.supersede(func(version *Version) bool {
		return !slices.Contains(keptColumns, version.Column) || slices.Contains(shown.Supersedes, version.GetReference())
	})
	d.writePresence(presence, true, commit.Direct)
}

// KeepDeletion is Delete for a row that is deleted already. A single deletion keeps its author, so restoring the row
// whose deletion cascaded to this one still restores both.
func (d *Draft) KeepDeletion(keptColumns ...commit.ColumnID) {
	d.Delete(keptColumns...)
	d.row.Versions[0].Origin = d.stored.findOnlyDeletionOrigin()
}

// findOnlyDeletionOrigin returns the origin of the row's effective deletions, or zero if they have none or several.
func (r *Row) findOnlyDeletionOrigin() (origin causal.Dot) {
	for _, version := range r.GetPresence() {
		if !version.isEffectiveDeletion() {
			continue
		} else if !origin.IsZero() && origin != version.GetOrigin() {
			return causal.Dot{}
		}
		origin = version.GetOrigin()
	}
	return origin
}

// KeepRow adds a step that discards the pending deletions and competing primary key updates of the row, which is shown.
func (d *Draft) KeepRow() {
	d.beginStep()
	presence := markMoveCopied(d.row.choosePresence(), d.generation)
	previous := slices.Clone(d.row.GetPresence())
	d.supersedeRegister(commit.PresenceColumn)
	d.writePresence(joinPresence(getMoveRecord(presence), false, getSpelling(previous[0].Value)), false, commit.Direct)
	d.keepSpellings(previous, d.generation)
	d.storeImpliedVersions(d.generation, false, previous, d.row.Versions[len(d.row.GetPresence()):])
	d.alignGroupWrites()
	d.rewriteExcused()
}

// choosePresence returns the presence value that stands for all of the row's: one with its latest primary key update.
func (r *Row) choosePresence() value.Value {
	return slices.MaxFunc(r.GetPresence(), func(left, right Version) int {
		leftHeader, leftKey := getMoveRecord(left.Value).decode()
		rightHeader, rightKey := getMoveRecord(right.Value).decode()
		return cmp.Or(cmp.Compare(uint32(leftHeader), uint32(rightHeader)), cmp.Compare(min(len(leftKey), 1), min(len(rightKey), 1)),
			cmp.Compare(rightHeader&flagCopied, leftHeader&flagCopied), bytes.Compare(leftKey, rightKey))
	}).Value
}

// Write adds a step that changes the row as SQL would; see BuildWrite.
func (d *Draft) Write(before, after []value.Value) {
	d.beginStep()
	var operation commit.Operation
	BuildWrite(&operation, d.table, &d.row, before, after)
	d.row.Apply(&operation, d.stamp)
}

// SupersedeEqualValues follows Write. It supersedes the other versions with a written value, so that a revert hides them again. A
// write of a group stays whole unless all of its values are equal.
func (d *Draft) SupersedeEqualValues() {
	versions := slices.Clone(d.row.Versions)
	isRepeated := func(version *Version) bool {
		return slices.ContainsFunc(versions, func(own Version) bool {
			return own.Dot == d.stamp.Dot && own.Column == version.Column && own.Generation == version.Generation && slices.Equal(own.Value, version.Value)
		})
	}
	d.supersede(func(version *Version) bool {
		position := d.table.GetPosition(version.Column)
		return position >= 0 && version.Dot != d.stamp.Dot && isRepeated(version) && !slices.ContainsFunc(versions, func(member Version) bool {
			other := d.table.GetPosition(member.Column)
			return other >= 0 && member.GetID() == version.GetID() && isInGroupOf(d.table.Columns[other], d.table.Columns[position]) && !isRepeated(&member)
		})
	})
}
