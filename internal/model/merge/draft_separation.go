package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file holds the steps of a separation; see separation.go.

// FindInseparableColumn returns a column in which either row would lack its value after the separation of tag, or nil.
func (r *Row) FindInseparableColumn(table *schema.Table, tag Tag) *schema.Column {
	moved := r.SelectTag(tag)
	for _, column := range table.Columns {
		register, movedCount := r.getCurrentRegister(column), len(moved.GetRegister(column.ID))
		// An insert can be older than an added column, but a resolution has superseded a value.
		mayLack := column.IsAdded && !slices.ContainsFunc(register, func(version Version) bool {
			return version.Kind == commit.KindResolution && len(r.ListTagsOf(&version)) > 1
		})
		if len(register) > 0 && (movedCount == 0 || movedCount == len(register)) && !mayLack {
			return column
		}
	}
	return nil
}

// hasOnlySeparatedValue reports whether the selected row, if it returned with the versions in removed, would have an insert, and only strays in a column.
// It would then show the value of a separated insert as its own.
func (d *Draft) hasOnlySeparatedValue(removed []Version) bool {
	if !d.row.hasSeparationMarker() {
		return false
	}
	returned := filterGeneration(slices.Concat(d.GetRecord().Versions, removed), d.generation)
	sortVersions(returned.Versions)
	kept, strays := splitStrays(returned.Versions)
	return len(returned.GetTags()) > 0 && slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool {
		return !column.IsAdded && len((&Row{Versions: kept}).GetRegister(column.ID)) == 0 && len((&Row{Versions: strays}).GetRegister(column.ID)) > 0
	})
}

// RemoveInsert adds a step that supersedes moved, the result of SelectTag for tag, and leaves the marker.
func (d *Draft) RemoveInsert(tag Tag, moved *Row) {
	d.beginStep()
	// Nothing says which entity the author of a shared value meant. A key names the row that keeps it.
	marker := d.row.newSeparationMarker(tag, func(version *Version) bool {
		column := FindColumn(d.table, version.Column.GetOwner())
		return column == nil || column.OnUpdate.IsSet()
	})
	// An operation needs a write, so a further move repeats the marker.
	for _, existing := range d.row.GetRegister(commit.SeparationColumn) {
		if slices.Equal(existing.Value, marker.Value) {
			marker = existing
		}
	}
	remaining := Row{Versions: slices.Clone(d.row.Versions)}
	d.SupersedeInRecord(func(version *Version) bool {
		// A resolution that was concurrent with a restore can have chosen a moved value for all inserts.
		isChosen := version.isOutcome() && isColumn(version.Column) && len(moved.GetPresence()) > 0 &&
			slices.ContainsFunc(moved.GetRegister(version.Column), func(own Version) bool { return version.isCopyOf(&own) }) &&
			slices.ContainsFunc(remaining.GetRegister(version.Column), func(other Version) bool {
				return !version.isCopyOf(&other) && moved.findVersion(other.GetReference()) < 0
			})
		return isChosen || moved.findVersion(version.GetReference()) >= 0 || version.GetReference() == marker.GetReference()
	})
	d.rewrite(marker, commit.Direct)
	if len(moved.GetPresence()) > 0 {
		d.repeatRemainingValues(moved)
	}
	// A restore writes all but one insert as pending.
	if inserts := d.row.ListInserts(); len(inserts) > 0 && inserts[0].Priority == commit.Pending && len(moved.GetPresence()) > 0 {
		d.promoteVersion(inserts[0])
	}
	// A concurrent separation can remove the other insert, and only a presence version has the key's spelling.
	if len(moved.GetPresence()) > 0 {
		d.Affirm()
	}
}

// repeatRemainingValues writes a reserve copy of each shown value, or group, that differs from moved. A concurrent resolution for the moved value
// supersedes the original.
func (d *Draft) repeatRemainingValues(moved *Row) {
	differs := func(member *schema.Column) bool {
		shown := d.row.FindShown(d.table, member)
		return shown != nil && member.HasUpdateConflicts() &&
			slices.ContainsFunc(moved.GetRegister(member.ID), func(version Version) bool { return !HaveSameValue(member, version.Value, shown.Value) })
	}
	for _, column := range d.table.Columns {
		if shown := d.row.FindShown(d.table, column); shown != nil && (differs(column) || slices.ContainsFunc(column.GroupMembers, differs)) {
			copied := *shown
			copied.Marks = commit.NewMarks(copied.getMarks().addMarks(commit.Mark{Subject: reserveSubject}))
			d.rewrite(copied, commit.Pending)
		}
	}
}

// ReceiveInsert adds a step that makes the selected row of moved, which RemoveInsert took from another. It gets the primary key in
// keyValues, or keeps its own if that is nil. Its values are derived, so that a concurrent separation hides no later edit.
func (d *Draft) ReceiveInsert(moved *Row, keyValues []value.Value) {
	d.beginStep()
	d.ReleaseRow(func(*Version) bool { return true }) // a revert can have undone an earlier separation
	insert, key := moved.Versions[0], moved.listKeyVersions(d.table, moved.BirthKey)[0]
	if keyValues != nil {
		key = moved.replaceKey(d.table, key, keyValues)
	}
	insert.Value = presenceValue{flags: getPresenceFlags(insert.Value) & FlagTagged, spelling: getSpelling(insert.Value)}.encode()
	insert.Marks = commit.NewMarks(ReferenceMarks(nil).addAgreedMarks([]Version{insert}))
	d.rewrite(insert, commit.Direct)
	d.rewrite(key, commit.Derived)
	for _, version := range moved.Versions[len(moved.GetPresence()):] {
		if version.Column != commit.KeyColumn {
			d.receiveVersion(version, commit.Derived)
		}
	}
	d.alignGroupWrites()
}

// replaceKey returns the version that gives the row the primary key in values instead of that of previous. A reference that it leaves
// unchanged goes on meaning the same parent.
func (r *Row) replaceKey(table *schema.Table, previous Version, values []value.Value) Version {
	before, err := new(Projection).GetHiddenValues(table, r.BirthKey, r)
	version, keepsParents := NewKeyVersion(table, values), hasReferenceInKey(table)
	for _, key := range slices.DeleteFunc(slices.Clone(table.ForeignKeys), func(key *schema.ForeignKey) bool { return err != nil || key.Parent == nil || !IsInPrimaryKey(key) }) {
		var reference []byte
		isKept := true
		for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
			reference = table.Columns[position].Type.AppendKey(reference, before[position])
			isKept = isKept && (values[position] == nil || slices.Equal(values[position], before[position]))
		}
		meant := r.GetReferenceMarks(table, key.ChildIndex, r.BirthKey).SelectMeantParents(key, reference)
		if len(meant) == 0 && key.ParentIndex == key.Parent.Primary {
			meant = MarkParents(key, reference, []uint32{GetDefaultIdentity(reference, 0)})
		}
		if keepsParents = keepsParents && isKept; isKept {
			version.Marks = commit.NewMarks(append(version.getMarks(), meant...))
		}
	}
	if keepsParents { // its origin says which inserts of the parents were seen
		previous.Value = version.Value
		return previous
	}
	return version
}

func (d *Draft) receiveVersion(version Version, priority commit.Priority) {
	if len(d.row.GetRegister(version.Column)) > 0 {
		priority = commit.Pending
	}
	d.rewrite(version, priority)
}

// ReceiveStrays is ReceiveInsert for the versions that arrived after it. records is the history of their record. A stray replaces the
// values that its author had replaced, and is pending beside any other.
func (d *Draft) ReceiveStrays(moved *Row, records []Supersession) {
	d.beginStep()
	timeline, strays := NewTimeline(moved.AsRecord(), records), moved.Versions[len(moved.GetPresence()):]
	for _, stray := range strays {
		replaced := timeline.listReplacedWriters(&stray)
		d.supersede(func(version *Version) bool {
			return version.Column == stray.Column && version.Column != commit.KeyColumn && !version.Column.IsTermRegister() && slices.Contains(replaced, version.GetOrigin())
		})
	}
	for _, stray := range strays {
		d.receiveVersion(stray, commit.Direct)
	}
	d.alignGroupWrites()
}

// listReplacedWriters returns the commits whose versions in its register led to version, as far as their records are retained.
func (t *Timeline) listReplacedWriters(version *Version) []causal.Dot {
	writers := []causal.Dot{version.Dot}
	for index := 0; index < len(writers); index++ {
		if record := t.findRecord(writers[index]); record != nil {
			for _, superseded := range record.Versions {
				if superseded.Column == version.Column && !slices.Contains(writers, superseded.Dot) {
					writers = append(writers, superseded.Dot)
				}
			}
		}
	}
	return writers[1:]
}

// RedirectReference adds a step that gives the values of key's columns in child to versions, which are among the selected row's
// ListReferenceVersions. marks names the new parent. The versions keep their origins and tags.
func (d *Draft) RedirectReference(key *schema.ForeignKey, versions []Version, child []value.Value, marks ReferenceMarks) {
	d.beginStep()
	before := Row{Versions: slices.Clone(d.row.Versions), BirthKey: d.row.BirthKey}
	isRedirected := func(version Version) bool { return findWrite(versions, version.GetID()) >= 0 }
	for position, column := range d.table.Columns {
		if !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(other int) bool { return isInGroupOf(column, d.table.Columns[other]) }) {
			continue
		}
		register := before.getCurrentRegister(column)
		for index, version := range register {
			// Another commit can have written a further column of the reference.
			if !isRedirected(version) && (index > 0 || slices.ContainsFunc(register, isRedirected)) {
				continue
			}
			d.supersede(func(other *Version) bool { return other.GetReference() == version.GetReference() })
			if HoldsReference(key, column.ID) {
				version.Value, version.Marks = child[position], commit.NewMarks(version.getMarks().OverrideMarks(marks))
			}
			if index > 0 {
				version.Priority = commit.Pending
			}
			d.rewrite(version, version.Priority)
		}
	}
	if IsInPrimaryKey(key) {
		version := before.listKeyVersions(d.table, before.BirthKey)[0]
		d.supersede(func(other *Version) bool {
			return other.Column == commit.KeyColumn && slices.Equal(other.Value, version.Value)
		})
		version.Value, version.Marks = NewKeyVersion(d.table, child).Value, commit.NewMarks(version.getMarks().OverrideMarks(marks))
		d.writeOutcome(version)
	}
}

// ChooseStray is Choose for the stray with the given ID.
func (d *Draft) ChooseStray(column *schema.Column, id commit.VersionID) {
	strays := Row{Versions: d.stored.Strays}
	if keys := strays.GetRegister(commit.KeyColumn); !column.IsStored {
		d.beginStep()
		d.supersedeRegister(commit.KeyColumn)
		d.writeOutcome(keys[findWrite(keys, id)])
		return
	}
	d.resolveGroup(column, func(member *schema.Column) *Version {
		if register := d.stored.ListStraysOf(d.table, member); findWrite(register, id) >= 0 {
			chosen := register[findWrite(register, id)]
			d.row.markSeenTerms(member, &chosen.Annotation)
			return &chosen
		}
		return d.stored.FindShown(d.table, member)
	})
}

// DiscardStrays supersedes the strays of column and of its group, or all if column is nil.
func (d *Draft) DiscardStrays(column *schema.Column) {
	strays := Row{Versions: d.stored.Strays}
	d.SupersedeInRecord(func(version *Version) bool {
		member := FindColumn(d.table, version.Column.GetOwner())
		return strays.findVersion(version.GetReference()) >= 0 && (column == nil || member == nil && !column.IsStored || member != nil && isInGroupOf(member, column))
	})
}

// AcceptSeparations adds a step after which ListUndeletedTags is empty.
func (d *Draft) AcceptSeparations() {
	d.beginStep()
	before := Row{Versions: d.row.Versions}
	undeleted := before.ListUndeletedTags()
	for _, deletion := range d.row.removeVersions(func(version *Version) bool { return before.listTagsDeletedBy(version).Intersects(undeleted) }) {
		remaining := slices.DeleteFunc(before.ListTagsOf(&deletion), func(tag Tag) bool { return slices.Contains(undeleted, tag) })
		d.rewrite(deletion.WithTags(remaining), deletion.Priority)
	}
}
