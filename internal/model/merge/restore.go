package merge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Restore adds a step that undoes all deletions of the selected row, whose content is tombstone. It returns ErrContentCollected, and
// changes nothing, if a column has neither a surviving edit nor a retained value.
//
// Unless showsEdits is true, the row shows what it showed before its deletion, and each surviving edit is in an update conflict.
// Every column is written, so that the outcome is whole even if a concurrent resolution discards the edits.
func (d *Draft) Restore(tombstone *Tombstone, showsEdits bool) error {
	// A row that was inserted concurrently with the deletion of another has no other values than its own. Nor has one that a revert of
	// formats 1 to 3 wrote, without its insert, beside a deletion that removed nothing.
	isInserted := len(tombstone.Last.Versions) == 0 && (len(d.row.GetTags()) > 0 || tombstone.IsComplete && len(tombstone.inserts) == 0)
	if !d.canRestore(tombstone, showsEdits || isInserted) {
		return ErrContentCollected
	}
	d.beginStep()
	lastKey := d.findLastKey(tombstone, showsEdits || isInserted)
	d.ReleaseRow(func(*Version) bool { return true })
	d.rewriteInserts(tombstone.inserts, commit.Direct)
	d.reclassifyStrays()
	for _, column := range append(slices.Clip(d.table.Columns), keyRegister) {
		edits, last := slices.Clone(d.row.getCurrentRegister(column)), tombstone.Last.GetRegister(column.ID)
		if column == keyRegister {
			last = lastKey
		} else if len(last) == 0 && len(edits) > 0 && column.IsAdded && !isInserted && (!showsEdits || tombstone.IsComplete && !d.isShownEdit(column, &edits[0])) {
			last = []Version{{Value: column.WrittenFill}}
		}
		if showsEdits || !column.HasUpdateConflicts() {
			d.restoreEditedCell(tombstone, column, edits, last)
		} else {
			d.supersedeCell(column)
			d.writeValues(column, slices.Concat(last, edits), commit.Derived)
		}
	}
	for _, column := range listTermColumns(d.table) {
		d.returnTerms(column, tombstone.Last.GetTerms(column))
	}
	if keys := d.row.GetRegister(commit.KeyColumn); len(keys) > 0 {
		d.promoteVersion(keys[0])
	}
	d.storeImpliedVersions(d.generation, showsEdits, tombstone.inserts, tombstone.Last.Versions, d.stored.Versions[len(d.stored.GetPresence()):])
	d.alignGroupWrites()
	d.rewriteExcused()
	d.carryDroppedValues(&tombstone.Last, &d.stored.Versions[0], slices.Concat(tombstone.writers, tombstone.Causes)...)
	d.addAcceptance(tombstone.accepted.extendAcceptance(d.stored.listAcceptedParents()))
	d.markDiscardedInserts(tombstone)
	d.shareSoleValues()
	if showsEdits {
		d.settleMoves()
	} else {
		d.settleMovesFrom(d.generation)
	}
	return nil
}

// keyRegister lets the rules for a cell apply to commit.KeyColumn.
var keyRegister = &schema.Column{ID: commit.KeyColumn, IsStored: true}

func (d *Draft) canRestore(tombstone *Tombstone, showsEdits bool) bool {
	lacksValue := func(column *schema.Column) bool {
		return column.IsStored && (!column.IsAdded || !tombstone.IsComplete) && len(tombstone.Last.GetRegister(column.ID)) == 0 &&
			(!showsEdits || len(d.row.getCurrentRegister(column)) == 0)
	}
	// A dropped column's value returns with the drop's revert. A concurrent insertion has all of its values.
	needsDroppedValues := tombstone.hasUnknownRemoval && len(d.row.GetTags()) == 0
	if slices.ContainsFunc(d.table.Columns, lacksValue) || needsDroppedValues && slices.ContainsFunc(d.table.DroppedColumns, lacksValue) {
		return false
	}
	if d.hasOnlySeparatedValue(slices.Concat(tombstone.inserts, tombstone.Last.Versions)) {
		return false
	}
	// A surviving base does not include the terms that the deletion removed, unless it belongs to another insert.
	if !tombstone.IsComplete && (len(d.row.GetTags()) == 0 || d.row.hasCopyOfDeletedInsert()) && len(d.table.TermPositions) > 0 {
		return false
	}
	// The edit of a collected insert would count as one of another.
	known := (&Row{Versions: tombstone.inserts}).GetTags().Add(d.row.GetSeparatedTags()...)
	return tombstone.IsComplete || len(known) == 0 || !slices.ContainsFunc(d.row.Versions, func(version Version) bool {
		return isColumn(version.Column) && !known.Includes(version.getMarks().toTags(tagSubject))
	})
}

// hasCopyOfDeletedInsert reports whether a commit has written an insert of the row again, concurrently with a deletion of that insert.
func (r *Row) hasCopyOfDeletedInsert() bool {
	return slices.ContainsFunc(r.GetPresence(), func(insert Version) bool {
		return insert.isKeyWrite() && !insert.Origin.IsZero() && slices.ContainsFunc(r.GetPresence(), func(deletion Version) bool {
			return deletion.isEffectiveDeletion() && slices.Contains(r.ListTagsOf(&deletion), insert.GetInsertTag())
		})
	})
}

// findLastKey returns the key version that the deleted row needs to have its last key, if any.
func (d *Draft) findLastKey(tombstone *Tombstone, showsEdits bool) []Version {
	if last := tombstone.Last.GetRegister(commit.KeyColumn); len(last) > 0 {
		return last
	}
	markers := Row{Versions: d.row.GetPresence()}
	if d.row.HasKeyVersion() && showsEdits || !d.row.HasKeyVersion() && bytes.Equal(markers.GetKey(d.row.BirthKey), d.row.BirthKey) {
		return nil
	}
	return []Version{markers.newLastKeyVersion(d.row.BirthKey)}
}

// newLastKeyVersion returns an unstamped version with the key that r, the presence of a deleted row, holds.
func (r *Row) newLastKeyVersion(birthKey []byte) Version {
	return Version{Column: commit.KeyColumn, Value: joinKeyValue(r.getSpelledKey(birthKey)), Annotation: commit.Annotation{Marks: commit.NewMarks(r.getKeyMarks())}}
}

func (d *Draft) isShownEdit(column *schema.Column, edit *Version) bool {
	isRestored := edit.Kind == commit.KindResolution && d.stored.findCreation(edit.Dot) != nil
	return isRestored || d.stored.isEditOfDeletedRow(edit) || column.IsAdded && edit.Kind == commit.KindWrite // see repeatImpliedVersions
}

// restoreEditedCell repeats each surviving edit as a pending version. A deleted value competes with an edit only if the edit did not replace it.
func (d *Draft) restoreEditedCell(tombstone *Tombstone, column *schema.Column, edits, last []Version) {
	if len(edits) > 0 && len(last) > 0 && (tombstone.isOverwritten(&last[0], &edits[0]) || d.stored.replacesDeletedValue(&edits[0])) {
		last = last[1:]
	}
	if len(edits) > 0 { // an edit can have replaced or undone the shown value without those that it hid
		last = slices.Concat(last, tombstone.settled.GetRegister(column.ID))
	}
	switch {
	case column.Policy == schema.PolicyLatest && len(edits) > 0 && len(last) > 0 && last[0].isLaterThan(&edits[0]):
		d.supersedeCell(column)
		d.writeValues(column, slices.Concat(last, edits), commit.Derived)
	case len(edits) == 0 || len(last) > 0 && !d.isShownEdit(column, &edits[0]):
		d.writeValues(column, slices.Concat(last, edits), commit.Derived)
	case edits[0].Priority == commit.Pending: // any later pending version would displace it
		d.supersedeCell(column)
		d.writeValues(column, slices.Concat(edits, last), commit.Direct)
	default:
		// Under max, a revert's value that yields to a later edit stays in their conflict. Its copy by a resolution would hide that edit.
		repeated := slices.DeleteFunc(slices.Clone(edits), func(edit Version) bool {
			return column.Policy == schema.PolicyMax && edit.Kind == commit.KindRevert && edit.mayBeReplaced(edits) && edit.competesWith(column, findGreatest(column, edits))
		})
		d.writeValues(column, slices.Concat(repeated, last), commit.Pending)
	}
}

func (d *Draft) supersedeCell(column *schema.Column) {
	d.supersede(func(version *Version) bool { return version.Column == column.ID && version.Generation == d.generation })
}

// promoteVersion replaces version by a direct copy.
func (d *Draft) promoteVersion(version Version) {
	d.supersede(func(other *Version) bool { return other.GetReference() == version.GetReference() })
	d.rewrite(version, commit.Direct)
}

// rewriteInserts replaces the live versions and the pending deletions of the selected row by inserts, or by a new insert if those are collected.
func (d *Draft) rewriteInserts(inserts []Version, priority commit.Priority) {
	if len(inserts) == 0 {
		_, spelling := d.stored.getSpelledKey(nil)
		insert := d.newPresence(presenceValue{spelling: spelling}, d.generation)
		insert.Marks = commit.NewMarks(d.stored.GetPresenceMarks().SetIdentity(d.stored.GetIdentity(d.row.BirthKey), d.row.BirthKey, d.generation))
		inserts = []Version{insert}
	}
	d.supersede(func(version *Version) bool {
		return !isColumn(version.Column) && !version.isEffectiveDeletion() && (!version.isAcceptance() || version.Generation != d.generation)
	})
	for _, insert := range inserts {
		d.rewrite(insert, priority)
	}
}

// UndoDeletions adds a step that undoes the deletions of the selected row whose origin is among causes. Another one keeps the row
// hidden, and a delete conflict holds its values.
func (d *Draft) UndoDeletions(tombstone *Tombstone, causes []causal.Dot) {
	d.beginStep()
	d.ReleaseRow(func(deletion *Version) bool {
		return !deletion.IsFoldedFor(d.generation) && slices.Contains(causes, deletion.GetOrigin())
	})
	for _, version := range slices.Concat(tombstone.inserts, tombstone.Last.Versions) {
		isHeld := func(held Version) bool { return bytes.Equal(held.appendContent(nil), version.appendContent(nil)) }
		isDropped := slices.ContainsFunc(d.table.DroppedColumns, func(column *schema.Column) bool { return column.ID == version.Column })
		if !isDropped && !slices.ContainsFunc(d.row.GetRegister(version.Column), isHeld) {
			d.rewrite(version, commit.Pending)
		}
	}
}

// markDiscardedInserts follows the return of the selected row. It marks each insert that a resolution has discarded as separated, so that the
// children and the late edits of that insert are conflicts. If no tag tells the inserts apart, all earlier references become conflicts.
func (d *Draft) markDiscardedInserts(tombstone *Tombstone) {
	if tombstone.HasIndistinctInserts() {
		d.renewIdentity()
	}
	for _, tag := range tombstone.discardedTags {
		if !slices.Contains(d.row.GetTags().Add(d.row.GetSeparatedTags()...), tag) {
			d.rewrite(d.row.newSeparationMarker(tag, func(*Version) bool { return true }), commit.Derived)
		}
	}
	// An edit of a discarded insert has not replaced the row's own value.
	kept, strays := splitStrays(d.row.Versions)
	for _, last := range tombstone.Last.Versions {
		if len(strays) > 0 && d.table.GetPosition(last.Column) >= 0 && len((&Row{Versions: kept}).GetRegister(last.Column)) == 0 {
			d.rewrite(last.WithTags(d.row.GetTags()), commit.Derived)
		}
	}
}

// renewIdentity gives the drafted inserts of the selected row an identity that no reference has meant. Concurrent steps give the same.
func (d *Draft) renewIdentity() {
	identity := hashNonzero(binary.BigEndian.AppendUint32(nil, d.stored.GetIdentity(d.row.BirthKey)))
	for index, version := range d.row.GetPresence() {
		if version.isDrafted() && version.isKeyWrite() {
			d.row.Versions[index].Marks = commit.NewMarks(version.getMarks().SetIdentity(identity, d.row.BirthKey, d.generation))
		}
	}
}

// shareSoleValues follows the return of the selected row. If a resolution has discarded an insert's value of a column, the remaining
// value becomes that of all inserts, as after Keep. Otherwise a concurrent separation would leave the column empty.
func (d *Draft) shareSoleValues() {
	if len(d.row.GetPresence()) < 2 && !d.row.hasSeparationMarker() {
		return
	}
	tags := d.row.GetTags()
	for _, column := range d.table.Columns {
		var covered Tags
		register := d.row.getCurrentRegister(column)
		for index := range register {
			covered = covered.Add(d.row.ListTagsOf(&register[index])...)
		}
		if index := slices.IndexFunc(register, func(version Version) bool { return version.isDrafted() }); index >= 0 && !column.IsAdded && !covered.Includes(tags) {
			register[index] = register[index].WithTags(tags)
		}
	}
}
