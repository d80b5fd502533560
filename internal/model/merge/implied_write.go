package merge

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// An implied version depends on the presence of its insert, or on the ID of its group's write. This file holds the rules by which an
// operation that replaces those stores the version.

// repeatImpliedVersions ends the update of a row with concurrent inserts. It stores each losing implied version of a written column,
// which stays in a conflict, as other losing versions do.
func (b *writeBuilder) repeatImpliedVersions() {
	for _, column := range b.table.Columns {
		implied, isShown := b.row.findVersionImpliedByInsert(column)
		if implied != nil && !isShown && slices.ContainsFunc(b.operation.Writes, func(write commit.Write) bool { return write.Column == column.ID }) {
			b.repeatVersion(implied).Priority = commit.Pending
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
		if shown != nil && index >= 0 && column.HasUpdateConflicts() && hasCompetingValues(column, register) {
			return HaveSameValue(column, shown.Value, register[index].Value)
		}
	}
	return isHighest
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
