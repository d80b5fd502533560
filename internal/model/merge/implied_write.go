package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// An implied version depends on the presence of its insert, or on the ID of its group's write. This file holds the rules by which an
// operation that replaces those stores the version.

// repeatImpliedVersions ends an operation on a row with concurrent inserts. It stores each implied version that the operation would end
// by replacing the presence or the column. A losing one stays in a conflict, as other losing versions do.
func (b *writeBuilder) repeatImpliedVersions() {
	isWritten := func(id commit.ColumnID) bool {
		return slices.ContainsFunc(b.operation.Writes, func(write commit.Write) bool { return write.Column == id })
	}
	for _, column := range b.table.Columns {
		switch implied, isShown := b.row.findVersionImpliedByInsert(column); {
		case implied == nil || !isWritten(commit.PresenceColumn) && !isWritten(column.ID):
		case !isShown:
			write := b.repeatVersion(implied, implied.GetOrigin())
			write.Priority, write.Generation = commit.Pending, implied.Generation
		case b.MovedTo == nil && !isWritten(column.ID):
			b.repeatVersion(implied, implied.GetOrigin())
		}
	}
}

// showsImpliedEdit reports whether column showed, before the step, an implied version that the step's change had not seen.
func (d *Draft) showsImpliedEdit(column *schema.Column) bool {
	implied, isShown := d.previous.findImpliedVersion(column)
	return isShown && d.classify(implied) == relationEdit
}

// demoteImpliedVersion follows the replacement of the shown version of column. An insert's implied version that had lost to it stays hidden.
// A resolution can have stored the implied version itself, which its revert shows again.
func (d *Draft) demoteImpliedVersion(column *schema.Column) {
	if implied, isShown := d.row.findVersionImpliedByInsert(column); isShown {
		if shown := d.previous.FindShown(d.table, column); shown != nil && shown.Kind != commit.KindResolution {
			d.rewrite(*implied, commit.Pending)
		}
	}
}

// storeImpliedVersions follows a step that restored a row or replaced its presence. It stores the versions that the inserts of the
// given generation imply. parts holds the row's versions before the step, and those that its deletion had removed. showsEdits
// is true if the step shows the versions that survived the deletion.
func (d *Draft) storeImpliedVersions(generation uint32, showsEdits bool, parts ...[]Version) {
	if !slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool { return column.IsAdded }) {
		return
	}
	source := Row{Versions: slices.DeleteFunc(slices.Concat(parts...), func(version Version) bool {
		return version.Generation != generation || !isColumn(version.Column) && version.IsDeletion()
	})}
	sortVersions(source.Versions)
	for _, column := range d.table.Columns {
		implied, isShown := source.findVersionImpliedByInsert(column)
		if implied == nil {
			continue
		}
		isShown = isShown && (!showsEdits || len(d.stored.GetRegister(column.ID)) == 0)
		if implied.Generation = d.generation; d.showsInsert(&source, implied, isShown) {
			d.writeAsShown(*implied)
		} else {
			d.rewrite(*implied, commit.Pending)
		}
	}
}

// restoreImpliedVersions follows the restore of the row that target removed. Where that row showed the Fill of an added column, a pending
// value stays hidden.
func (d *Draft) restoreImpliedVersions(target *Effect) {
	if len(target.Superseded.GetPresence())+len(d.previous.GetPresence()) > 2 {
		survivors := slices.DeleteFunc(slices.Clone(d.previous.Versions), func(version Version) bool { return version.Dot == target.Dot })
		d.storeImpliedVersions(target.Superseded.GetGeneration(), false, d.skipDiscardedInserts(&target.Superseded), survivors)
	}
	for _, column := range d.table.Columns {
		if column.IsAdded && target.Superseded.lacksGroupOf(column) && d.row.differsFromFill(column) && d.row.GetRegister(column.ID)[0].Priority == commit.Pending {
			d.write(column.ID, commit.Derived, column.WrittenFill)
		}
	}
}

// skipDiscardedInserts returns the versions of removed without the presence of each losing insert whose values a resolution has
// discarded while the row was deleted.
func (d *Draft) skipDiscardedInserts(removed *Row) []Version {
	var discarded []Version
	for _, deletion := range d.previous.GetPresence() {
		if deletion.Kind == commit.KindResolution && deletion.isEffectiveDeletion() {
			superseded, _ := d.getTimeline().readSuperseded(deletion.Dot)
			discarded = append(discarded, superseded.Versions[len(superseded.GetPresence()):]...)
		}
	}
	inserts := removed.listInserts()
	return slices.DeleteFunc(slices.Clone(removed.Versions), func(version Version) bool {
		return !isColumn(version.Column) && findWrite(inserts, version.GetID()) > 0 &&
			slices.ContainsFunc(discarded, func(other Version) bool { return other.belongsToInsert(version) })
	})
}

// reopenImpliedConflicts follows the revert of a resolution. Each version that the row's inserts implied before it gets its rank back.
func (d *Draft) reopenImpliedConflicts(target *Effect) {
	if target.Kind != commit.KindResolution || !d.row.IsShown() || len(target.Superseded.GetPresence())+len(d.previous.GetPresence()) < 2 {
		return
	} else if len(target.Superseded.GetPresence()) > 1 && target.Superseded.GetGeneration() == d.generation {
		edits := slices.DeleteFunc(slices.Clone(d.row.Versions), func(version Version) bool { return version.isDrafted() || !isColumn(version.Column) })
		d.storeImpliedVersions(d.generation, false, target.Superseded.Versions, edits)
		return
	}
	before := Row{Versions: slices.Concat(d.previous.GetPresence(), target.Superseded.Versions[len(target.Superseded.GetPresence()):])}
	for _, column := range d.table.Columns {
		implied, wasShown := before.findVersionImpliedByInsert(column)
		shown := d.row.FindShown(d.table, column)
		if implied != nil && !wasShown && shown == nil {
			d.rewrite(*implied, commit.Pending)
		} else if wasShown && shown != nil && shown.Dot == d.stamp.Dot && shown.Priority == commit.Derived {
			d.writeAsShown(*implied)
		}
	}
}

// writeAsShown writes version as derived, and the row's other effective values of its column again as pending.
func (d *Draft) writeAsShown(version Version) {
	isDemoted := func(other *Version) bool {
		return other.Column == version.Column && other.Generation == d.generation && other.Priority != commit.Pending
	}
	demoted := slices.DeleteFunc(slices.Clone(d.row.GetRegister(version.Column)), func(other Version) bool { return !isDemoted(&other) })
	d.supersede(isDemoted)
	for _, other := range demoted {
		d.rewrite(other, commit.Pending)
	}
	d.rewrite(version, commit.Derived)
}

// lacksGroupOf reports whether the latest row with the key has no version of column, nor of another column of its group.
func (r *Row) lacksGroupOf(column *schema.Column) bool {
	hasVersion := func(member *schema.Column) bool { return len(r.getCurrentRegister(member)) > 0 }
	return !hasVersion(column) && !slices.ContainsFunc(column.GroupMembers, hasVersion)
}

// showsInsert reports whether the draft shows the insert of source that implied a version, where that differs from another insert. If
// no stored values differ, it returns isHighest.
func (d *Draft) showsInsert(source *Row, implied *Version, isHighest bool) bool {
	for _, column := range d.table.Columns {
		register, shown := source.GetRegister(column.ID), d.row.FindShown(d.table, column)
		index := slices.IndexFunc(register, func(version Version) bool { return version.Dot == implied.Dot })
		if shown != nil && index >= 0 && !column.MergesByMax && hasCompetingValues(column, register) {
			return HaveSameValue(column, shown.Value, register[index].Value)
		}
	}
	return isHighest
}

// completeBranchInsert follows the pending merge of a branch's new row. Where only it or the node's row has a value of an added column, it
// writes the other's Fill, because the merge writes no effective presence that would imply it. isOtherRow is false if both inserted
// the key, which gives them one maximum.
func (d *Draft) completeBranchInsert(change *BranchChange, isOtherRow bool) {
	for _, column := range d.table.Columns {
		switch {
		case !column.IsAdded || d.row.IsShown() && !d.row.differsFromFill(column):
		case change.After.lacksGroupOf(column):
			if change.isAnotherRow() && !column.MergesByMax {
				d.write(column.ID, commit.Pending, column.WrittenFill)
			}
		case d.row.IsShown() && d.previous.lacksGroupOf(column) && (isOtherRow || !column.MergesByMax):
			d.writeAsShown(Version{Column: column.ID, Value: column.WrittenFill})
		}
	}
}

// recordSourceWrite records that drafted, a version of a group's column, repeats the write of source.
func (d *Draft) recordSourceWrite(drafted commit.Reference, source *Version) {
	if id, isRewritten := d.sourceWrites[source.GetReference()]; isRewritten {
		d.sourceWrites[drafted] = id
	} else {
		d.sourceWrites[drafted] = source.GetID()
	}
}

// alignGroupWrites ends a step that rewrote writes of a group. The position of a version among the drafted ones of its register
// identifies its write, so a column that was added to the group needs a version for each write that lacked it, and none of a
// higher priority than the rest of its write.
func (d *Draft) alignGroupWrites() {
	for _, column := range d.table.Columns {
		if !column.IsAddedToGroup || len(d.row.GetRegister(column.ID)) == 0 {
			continue
		}
		model := slices.MaxFunc(column.GroupMembers, func(left, right *schema.Column) int { return len(d.listDrafted(left)) - len(d.listDrafted(right)) })
		writes, drafted := d.listDrafted(model), d.listDrafted(column)
		if !slices.EqualFunc(writes, drafted, func(left, right Version) bool { return left.Priority >= right.Priority }) {
			d.alignColumn(column, model)
		}
	}
}

func (d *Draft) listDrafted(column *schema.Column) []Version {
	return slices.DeleteFunc(slices.Clone(d.row.GetRegister(column.ID)), func(version Version) bool { return !version.isDrafted() })
}

// alignColumn gives column one drafted version, of the same rank, for each of model. It changes nothing if column has a stored version of
// a write that model lacks.
func (d *Draft) alignColumn(column, model *schema.Column) {
	writes, register := d.listDrafted(model), slices.Clone(d.row.GetRegister(column.ID))
	getSource := func(version Version) commit.VersionID {
		if version.isDrafted() {
			return d.sourceWrites[version.GetReference()]
		}
		return version.GetID()
	}
	findSource := func(versions []Version, version Version) int {
		return slices.IndexFunc(versions, func(other Version) bool { return getSource(other) == getSource(version) })
	}
	isKept := func(version Version) bool {
		return !version.isDrafted() && findWrite(d.row.GetRegister(model.ID), version.GetID()) >= 0
	}
	// A drafted value without a source in model, such as a Fill, belongs to the first write that has no other.
	unmatched := slices.DeleteFunc(slices.Clone(register), func(version Version) bool { return isKept(version) || findSource(writes, version) >= 0 })
	if slices.ContainsFunc(unmatched, func(version Version) bool { return !version.isDrafted() }) {
		return
	}
	aligned := make([]Version, len(writes))
	for index, write := range writes {
		version := write.implyFill(column)
		if position := findSource(register, write); position >= 0 {
			version = &register[position]
		} else if len(unmatched) > 0 {
			version, unmatched = &unmatched[0], unmatched[1:]
		}
		aligned[index] = *version
		if !version.isDrafted() {
			aligned[index].Origin = version.GetOrigin()
		}
	}
	if len(unmatched) > 0 {
		return
	}
	d.supersede(func(version *Version) bool { return version.Column == column.ID && !isKept(*version) })
	for index, write := range writes {
		version := aligned[index]
		version.Stamp, version.Ordinal, version.Priority, version.Generation = write.Stamp, write.Ordinal, write.Priority, write.Generation
		version.IsPriorValue, version.ReplacesDeleted = write.IsPriorValue, write.ReplacesDeleted
		d.recordSourceWrite(version.GetReference(), &write)
		if editor, isDemoted := d.demotedEditors[write.GetReference()]; isDemoted {
			d.demotedEditors[version.GetReference()] = editor
		} else {
			delete(d.demotedEditors, version.GetReference())
		}
		d.row.AddVersion(version)
	}
}
