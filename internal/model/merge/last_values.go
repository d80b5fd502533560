package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A branch can edit a row and then delete it. The merge is one operation, so its deletion has those edits as last values; see
// commit.Write.IsLastValue. They are in the deletion's record and never in the row. A restore shows them, and a revert does not.
// An edit is a pending version instead if the deletion is pending, or if the operation has another write of the edit's group.

// IsLastValue is commit.Write.IsLastValue for a version in a record.
func (v *Version) IsLastValue() bool { return v.ReplacesDeleted && v.Priority == commit.Derived }

// CountRowWrites returns the number of versions that operation adds to its row.
func CountRowWrites(operation *commit.Operation) (writeCount int) {
	for index := range operation.Writes {
		if !operation.Writes[index].IsLastValue() {
			writeCount++
		}
	}
	return writeCount
}

// ListLastValues returns the last values of operation, whose commit has stamp.
func ListLastValues(operation *commit.Operation, stamp Stamp) (versions []Version) {
	for index := range operation.Writes {
		if write := &operation.Writes[index]; write.IsLastValue() {
			first := slices.IndexFunc(operation.Writes, func(other commit.Write) bool { return other.Column == write.Column })
			versions = append(versions, Version{})
			versions[len(versions)-1].setWrite(stamp, uint32(index-first), write)
		}
	}
	return versions
}

// readLastValues returns the last values in the record of the deletion by, as ordinary versions.
func (t *Timeline) readLastValues(by causal.Dot) (versions []Version) {
	if record := t.findRecord(by); record != nil && record.By.Kind == commit.KindMerge {
		for _, version := range record.Versions {
			if version.IsLastValue() && !version.IsClearedReference() {
				version.ReplacesDeleted = false
				versions = append(versions, version)
			}
		}
	}
	versions, _ = t.loadValues(versions)
	return versions
}

// replaceByLastValues returns removed, the versions that the commit by superseded, with its last values in place of their registers.
func (t *Timeline) replaceByLastValues(removed []Version, by causal.Dot) []Version {
	last := Row{Versions: t.readLastValues(by)}
	if len(last.Versions) > 0 {
		removed = append(slices.DeleteFunc(removed, func(version Version) bool { return len(last.GetRegister(version.Column)) > 0 }), last.Versions...)
		sortVersions(removed)
	}
	return removed
}

// ReadLastRow is ReadRemovedRow with the last values of the commit by.
func (t *Timeline) ReadLastRow(by causal.Dot) *Row {
	return &Row{Versions: t.replaceByLastValues(t.ReadRemovedRow(by).Versions, by)}
}

// applyLastValues adds the last values of the tombstone's deletions to removed, and counts the versions that those replace as overwritten.
func (t *Timeline) applyLastValues(tombstone *Tombstone, removed *Row) {
	if tombstone.hasUnknownRemoval { // see collectRemoved
		return
	}
	for pair := range slices.Chunk(tombstone.Deletions, 2) {
		for _, last := range t.readLastValues(pair[0]) {
			for _, version := range t.findRecord(pair[0]).Versions {
				if version.Column == last.Column && !version.IsLastValue() {
					tombstone.overwritten[version.GetReference()] = true
				}
			}
			removed.AddVersion(last)
		}
	}
}

// findRemovedRow sets c.removed to the row of the given generation in timeline as it was before its removal, if unmerged commits edited it.
func (c *BranchChange) findRemovedRow(timeline *Timeline, generation uint32) {
	c.removed = nil
	for _, record := range slices.Backward(timeline.records) {
		presence := slices.IndexFunc(record.Versions, func(version Version) bool {
			return !isColumn(version.Column) && version.Value != nil && !version.IsDeletion() && version.Priority != commit.Pending && version.Generation == generation
		})
		if presence < 0 {
			continue
		}
		if slices.ContainsFunc(record.Versions, func(version Version) bool { return c.State.IsUnmerged(version.Dot) }) {
			c.removed = timeline.ReadLastRow(record.By.Dot)
		}
		return
	}
}

// findLastEdit returns the version that column showed before the branch removed the row, if an unmerged commit changed its value.
func (c *BranchChange) findLastEdit(column *schema.Column) *Version {
	last := c.removed.FindShown(c.Table, column)
	if last == nil || !c.State.IsUnmerged(last.Dot) || c.convertsMergedValue(last) {
		return nil
	}
	if before := getOnlyValue(c.Before, column); before != nil && HaveSameValue(column, before, last.Value) {
		return nil
	}
	return last
}

// convertsMergedValue reports whether a retype wrote version for a Fill, or for a value of c.Before.
func (c *BranchChange) convertsMergedValue(version *Version) bool {
	isConverted := func(before Version) bool { return before.GetOrigin() == version.Origin }
	return version.IsPriorValue && version.Kind != commit.KindRevert &&
		(version.Origin.IsZero() || slices.ContainsFunc(c.Before.GetRegister(version.Column), isConverted))
}

// listLastEdits returns the results of findLastEdit for the group of column.
func (c *BranchChange) listLastEdits(column *schema.Column) (edits []*Version) {
	for _, member := range c.Table.Columns {
		if !isInGroupOf(member, column) {
			continue
		}
		if edit := c.findLastEdit(member); edit != nil {
			edits = append(edits, edit)
		}
	}
	return edits
}

// addLastValues gives the step's deletion of a shown row the branch's edits of that row. It precedes the step's other writes of columns.
func (d *Draft) addLastValues(change *BranchChange) {
	if change.removed == nil || !change.removed.IsShown() || change.After.Versions[0].GetMove() != nil {
		return
	}
	generation := d.generation
	if d.IsRemovalPending() && d.relations[0] == relationEdit { // the node can have passed the key to another row
		generation = change.Before.GetGeneration()
	}
	mayBreakReference := func(edit *Version) bool {
		return d.mayBreakReference(d.table, edit) || d.mayBreakReference(change.Table, edit)
	}
	for _, column := range change.Table.Columns {
		last := change.removed.FindShown(change.Table, column)
		if last == nil || !column.IsStored || d.table.GetPosition(column.ID) < 0 {
			continue
		}
		isWrittenMember := func(member *schema.Column) bool { return isInGroupOf(member, column) && change.isCellChanged(member) }
		annotation := commit.Annotation{Marks: last.Marks, Generation: generation, IsComputed: last.IsComputed && !column.MergesByMax}
		switch edits := change.listLastEdits(column); {
		case len(edits) == 0:
		case slices.ContainsFunc(edits, mayBreakReference):
			d.omitsLastValues = true
		case !d.row.IsDeleted() || slices.ContainsFunc(change.Table.Columns, isWrittenMember):
			d.rewrite(Version{Column: column.ID, Stamp: last.Stamp, Value: last.Value, Annotation: annotation}, commit.Pending)
		default:
			annotation.ReplacesDeleted = true
			d.lastValues = append(d.lastValues, commit.Write{Column: column.ID, Priority: commit.Derived, Value: last.Value, Annotation: annotation})
		}
	}
}

// OmitsLastValues reports whether a merged deletion lacks an edit, which ChangeLimits.LastReferenceKeys can allow.
func (d *Draft) OmitsLastValues() bool { return d.omitsLastValues }

// mayBreakReference reports whether edit changes a value by which children refer to its row, or a reference outside ChangeLimits.LastReferenceKeys.
// A restore relates deleted rows by those values, and the node can lack the row that the branch had on the other side.
func (d *Draft) mayBreakReference(table *schema.Table, edit *Version) bool {
	dependsOnEdit := func(position int) bool {
		return table.Columns[position].ID == edit.Column || table.Columns[position].Generated.IsSet()
	}
	changesReference := func(key *schema.ForeignKey) bool {
		return !edit.Value.IsNull() && slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], dependsOnEdit) &&
			!slices.ContainsFunc(d.limits.LastReferenceKeys, func(allowed *schema.ForeignKey) bool { return allowed.ID == key.ID })
	}
	if !d.row.IsDeleted() { // no restore reads the edit, but it can be a primary key that a parent had only on the branch
		return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
			return key.RefersToUniqueKey() && !key.RefersToUniqueIndex() && changesReference(key)
		})
	}
	isKept := slices.ContainsFunc(d.limits.KeptReferenceKeys, func(key *schema.ForeignKey) bool {
		return slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool { return column.ID == edit.Column })
	})
	return isKept || slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool {
		return slices.ContainsFunc(key.ParentIndex.Positions[:key.ColumnCount], dependsOnEdit)
	}) || slices.ContainsFunc(table.ForeignKeys, changesReference)
}
