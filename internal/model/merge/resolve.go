package merge

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Keep adds a step that resolves the update conflict of column, and of the other columns of its group, for what they show.
func (d *Draft) Keep(column *schema.Column) {
	if !column.IsStored {
		d.chooseKey(d.stored.listKeyVersions(d.table, d.row.BirthKey)[0].GetID())
		return
	}
	d.resolveGroup(column, func(member *schema.Column) *Version { return d.stored.FindShown(d.table, member) })
}

// Choose is Keep for the write with the given ID, which is among ListCompetingVersions. timeline is that of the stored row. If the write
// was made before its node knew the group, the other columns get the values that its author saw. Choose returns
// ErrContentCollected, and changes nothing, if those are gone.
func (d *Draft) Choose(column *schema.Column, id commit.VersionID, timeline *Timeline) error {
	if !column.IsStored {
		d.chooseKey(id)
		return nil
	}
	chosen := map[*schema.Column]*Version{}
	for _, member := range d.table.Columns {
		register := d.stored.GetRegister(member.ID)
		if !isInGroupOf(member, column) || len(register)+len(d.stored.GetTerms(member)) == 0 {
			continue
		}
		register = append(slices.Clip(register), d.stored.listDoubtedResults(d.table, member)...)
		if index := findWrite(register, id); index >= 0 {
			chosen[member] = &register[index]
			continue
		}
		if implied, _ := d.stored.findImpliedVersion(member); member.IsAddedToGroup || implied != nil && implied.GetID() == id {
			continue // the author lacked the column
		}
		var seen Record
		competing := d.stored.ListCompetingVersions(d.table, column)
		if err := timeline.rewindCompetitors(&seen, &competing[findWrite(competing, id)]); err != nil {
			return err
		}
		// An added column had no version if the records of its writers show none.
		if chosen[member] = seen.SelectRow(d.generation).FindShown(d.table, member); chosen[member] == nil &&
			(!member.IsAdded || slices.ContainsFunc(register, func(version Version) bool { return timeline.findRecord(version.Dot) == nil })) {
			return ErrContentCollected
		}
	}
	d.resolveGroup(column, func(member *schema.Column) *Version { return chosen[member] })
	return nil
}

// rewindCompetitors sets past to the row without the commits that wrote the cell of version concurrently with it.
func (t *Timeline) rewindCompetitors(past *Record, version *Version) error {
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
			outcome := *cmp.Or(d.row.findOwnNull(getOutcome(member)), &Version{Column: member.ID, Value: member.WrittenFill})
			outcome.Generation = d.generation
			// Writing a Fill that is no row's value would close its conflict.
			if d.supersedeRegister(member.ID); member == column || !member.HasRowDefault || getOutcome(member) != nil {
				d.writeOutcome(outcome)
			}
			d.acceptDoubts(member)
		}
	}
}

// chooseKey adds a step that resolves the conflicts of the primary key's columns for the write id. It repeats the rest of their groups,
// so that an edit which was made under another key is a conflict.
func (d *Draft) chooseKey(id commit.VersionID) {
	d.beginStep()
	versions := d.stored.listKeyVersions(d.table, d.row.BirthKey)
	d.supersedeRegister(commit.KeyColumn)
	chosen := versions[max(0, findWrite(versions, id))] // see listRepeatedGeneratedKeys
	chosen.Marks = d.stored.addSeenArrivals(chosen.Marks)
	d.writeOutcome(chosen)
	for _, column := range d.listKeyGroupColumns(append(slices.Clip(versions), chosen)...) {
		if shown := d.row.FindShown(d.table, column); shown != nil {
			repeated := *shown
			repeated.Marks = commit.NewMarks(shown.getMarks().ReplaceSubject(keyGroupSubject, commit.Mark{Subject: keyGroupSubject, Identity: hashNonzero(chosen.Value)}))
			d.rewrite(repeated, commit.Pending)
		}
	}
}

// writeOutcome writes the version that a resolution has chosen. It gets all tags, which declares the row's inserts one entity.
func (d *Draft) writeOutcome(outcome Version) {
	if d.row.HasTags() {
		outcome = outcome.WithTags(d.row.GetTags())
	}
	d.rewrite(outcome, commit.Direct)
}

// Delete adds a step that deletes the selected row, which is live, with its competing versions. The hidden versions of
// keptColumns stay in a conflict.
func (d *Draft) Delete(keptColumns ...commit.ColumnID) {
	d.beginStep()
	deletion := d.NewDeletion(d.row.BirthKey)
	var shown commit.Operation
	builder := Intent{}.startOperation(&shown, d.table, d.stored)
	for _, id := range keptColumns {
		if id == commit.KeyColumn {
			builder.supersedeKey(nil)
		} else if column := FindColumn(d.table, id); column != nil && column.Drop == nil {
			builder.supersedeRemoved(column)
		}
	}
	d.supersede(func(version *Version) bool {
		return version.Column != commit.SeparationColumn && !slices.Contains(keptColumns, version.Column) || slices.Contains(shown.Supersedes, version.GetReference())
	})
	d.rewrite(deletion, commit.Direct)
	d.settleMoves()
}

// KeepDeletion is Delete for a row that is deleted already. Each deletion keeps its origin, so restoring the row whose deletion cascaded
// to this one still restores both. The range of one is split at the row, which keeps the record's next generation.
func (d *Draft) KeepDeletion(keptColumns ...commit.ColumnID) {
	d.beginStep()
	d.supersede(func(version *Version) bool {
		return version.Column != commit.SeparationColumn && !slices.Contains(keptColumns, version.Column) && (isColumn(version.Column) || !version.IsDeletion())
	})
	d.editRecord(func(record *Record) {
		before := Record{Versions: record.Versions}
		for _, deletion := range record.removeVersions(func(version *Version) bool {
			return before.isHiddenBy(d.generation, version) || version.Generation == d.generation && !isColumn(version.Column)
		}) {
			if before.isSalvagedOriginal(&deletion) {
				deletion = deletion.WithRange(deletion.Generation, d.generation+1)
			} else if deletion.Generation < d.generation && deletion.GetRangeEnd() == OpenRangeEnd {
				d.addToRecord(record, deletion.WithRange(deletion.Generation, d.generation), deletion.Priority)
				deletion = deletion.WithRange(d.generation, OpenRangeEnd)
			}
			d.addToRecord(record, deletion, deletion.Priority)
		}
	})
	d.settleMoves()
}

// Discard is Delete or KeepDeletion, as the selected row lacks a deletion or not.
func (d *Draft) Discard(keptColumns ...commit.ColumnID) {
	if d.row.IsShown() || d.row.IsVacated() && len(d.row.GetPresence()) > 0 {
		d.Delete(keptColumns...)
	} else {
		d.KeepDeletion(keptColumns...)
	}
}

// KeepRow adds a step that discards the pending deletions of the selected row, which is live. It writes its inserts again at priority.
func (d *Draft) KeepRow(priority commit.Priority) {
	d.beginStep()
	previous := slices.Clone(d.row.GetPresence())
	d.rewriteInserts(slices.DeleteFunc(slices.Clone(selectGeneration(previous, d.generation)), func(version Version) bool { return !version.isKeyWrite() }), priority)
	d.storeImpliedVersions(d.generation, false, previous, d.row.Versions[len(d.row.GetPresence()):])
	d.alignGroupWrites()
	d.rewriteExcused()
	d.settleMoves()
}

// ClaimKey adds a step that shows the selected row, a hidden duplicate, in place of the row that has its key.
func (d *Draft) ClaimKey() {
	d.beginStep()
	if keys := d.row.listKeyVersions(d.table, d.row.BirthKey); len(keys) > 0 {
		d.promoteVersion(keys[0])
	} else { // no live version has the record of moves that holdsSpelling requires
		d.promoteVersion(NewBirthKeyVersion(d.row.BirthKey, d.row.GetKeyRank()))
	}
}

// YieldKey makes pending the key that a resolution has written for the selected row, which thus stays a hidden duplicate.
func (d *Draft) YieldKey() {
	for _, version := range d.row.removeVersions(func(version *Version) bool { return version.Column == commit.KeyColumn && version.isDrafted() }) {
		d.rewrite(version, commit.Pending)
	}
}

// AddOwnDeletion adds a step that deletes the selected row, which is deleted already, so that it stays so if its other deletions are undone.
// It means the inserts that those have removed.
func (d *Draft) AddOwnDeletion() {
	d.beginStep()
	var tags Tags
	for _, confirmed := range d.row.AsRecord().ListDeletionsOf(d.generation) {
		tags = tags.Add(confirmed.ListStoredTags()...)
	}
	deletion := d.NewDeletion(d.row.BirthKey)
	if tags != nil {
		deletion = deletion.WithTags(tags)
	}
	d.rewrite(deletion, commit.Direct)
}
