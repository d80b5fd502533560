package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Tombstone is the content of a deleted row.
type Tombstone struct {
	// Deletions lists the versions that hide the row, with each folded marker replaced by the retained deletions that it stands for.
	Deletions []Version
	// Causes lists the origins of the row's own deletions, with those that a later one has replaced. Each can have removed children.
	Causes []causal.Dot
	// Last holds, for each column and for the key, the version that the row showed before the deletions. If those removed
	// different inserts, it holds the version of each.
	Last Row
	// settled holds the versions that the policy latest or max hid behind those of Last.
	settled Row
	// IsComplete is false if garbage collection may have removed a version of Last.
	IsComplete bool
	// HasIncompleteRecord is true if the record of a deletion is retained, but lacks a value.
	HasIncompleteRecord bool
	// HasRetainedChildren is true if the row has the record of its deletion, and its birth key has had no other. Garbage collection keeps that
	// record and those of the rows that the deletion cascaded to together. Another deletion of the key can retain the record alone.
	HasRetainedChildren bool
	// IsAmbiguous is true if a resolution discarded a concurrent insert of the row with other values. A reference can mean either.
	IsAmbiguous bool
	// discardedTags holds the tags of such inserts.
	discardedTags Tags
	// hasUnknownRemoval is true if this node lacks the versions that a deletion removed.
	hasUnknownRemoval bool
	generation        uint32
	// inserts holds the live presence versions, current or removed by the deletions, one for each origin.
	inserts []Version
	// accepted holds the parents that the row had accepted, as the authors of its deletions saw it.
	accepted ReferenceMarks
	// writers lists the commits that wrote or repeated a deletion of the row.
	writers []causal.Dot
	// overwritten holds the versions that an edit replaced.
	overwritten map[commit.Reference]bool
}

// GetRowTombstone returns the content of the deleted row of the given generation.
func (t *Timeline) GetRowTombstone(table *schema.Table, generation uint32) Tombstone {
	tombstone := Tombstone{Deletions: t.UnfoldDeletions(generation), IsComplete: true, generation: generation}
	row := t.row.SelectRow(generation)
	removed, discarded, edits := t.collectRemoved(&tombstone)
	tombstone.HasRetainedChildren = tombstone.HasRetainedChildren && !t.hasOtherDeletion(tombstone.writers[0])
	t.addUndoneCauses(&tombstone, row)
	tombstone.addCausesBeforeReturn(row)
	tombstone.overwritten = t.collectReferences(func(by causal.Dot) bool { return !slices.Contains(tombstone.writers, by) })
	t.applyLastValues(&tombstone, &removed)
	var terms []Version
	if listTermColumns(table) != nil {
		terms = tombstone.listRemovedTerms(row, slices.Concat(removed.Versions, discarded.Versions, edits))
	}
	// One resolution can have kept a row while another discarded its insertion.
	if tombstone.IsComplete && len(removed.Versions) == len(removed.GetPresence()) && row.lacksColumnOf(table, &discarded) {
		removed = discarded
	}
	for _, edit := range edits {
		removed.AddVersion(edit)
	}
	presence := slices.Concat(selectGeneration(row.GetPresence(), generation), removed.GetPresence())
	for _, version := range presence {
		if version.isKeyWrite() && !tombstone.hasInsert(version.GetOrigin()) {
			tombstone.inserts = append(tombstone.inserts, version)
		}
	}
	tombstone.accepted = listAcceptedParents(removed.GetPresence())
	tombstone.setLastValues(table, &removed, len(tombstone.inserts) > 1 || row.hasSeparationMarker())
	for _, version := range terms {
		tombstone.Last.AddVersion(version)
	}
	for _, insert := range discarded.GetPresence() {
		if insert.isKeyWrite() && !tombstone.hasInsert(insert.GetOrigin()) && tombstone.differsFrom(&discarded, insert.GetOrigin()) {
			tombstone.IsAmbiguous, tombstone.discardedTags = true, tombstone.discardedTags.Add(insert.GetInsertTag())
		}
	}
	return tombstone
}

// HasIndistinctInserts reports whether the discarded insert of IsAmbiguous has the tag of a remaining one, as in formats 1 to 3.
func (t *Tombstone) HasIndistinctInserts() bool {
	return slices.ContainsFunc(t.inserts, func(insert Version) bool { return slices.Contains(t.discardedTags, insert.GetInsertTag()) })
}

func (t *Tombstone) hasInsert(origin causal.Dot) bool {
	return slices.ContainsFunc(t.inserts, func(insert Version) bool { return insert.GetOrigin() == origin })
}

func (t *Tombstone) setLastValues(table *schema.Table, removed *Row, hasSeveralInserts bool) {
	candidates := Row{Versions: make([]Version, 1, max(1, len(removed.Versions)))}
	candidates.Versions[0].Generation, candidates.Versions[0].Value = t.generation, presenceLive
	// One deletion can have removed an edit, and a concurrent one the value before that edit.
	isNewer := func(version Version) bool { return !t.overwritten[version.GetReference()] }
	for _, version := range removed.Versions[len(removed.GetPresence()):] {
		if isNewer(version) || !slices.ContainsFunc(removed.GetRegister(version.Column), isNewer) {
			candidates.Versions = append(candidates.Versions, version)
		}
	}
	for _, column := range slices.Concat(table.Columns, table.DroppedColumns) {
		if register := candidates.GetRegister(column.ID); hasSeveralInserts && column.Drop == nil {
			for index, version := range register {
				if findWrite(register, version.GetID()) == index {
					t.Last.AddVersion(version)
				}
			}
		} else if shown := candidates.FindShown(table, column); shown != nil {
			t.Last.AddVersion(combineEqualReferences(candidates.GetRegister(column.ID), *shown))
			for _, version := range register {
				if !column.HasUpdateConflicts() && version.GetID() != shown.GetID() && version.isSettledWrite(column) && isNewer(version) && !version.competesWith(column, shown) {
					t.settled.AddVersion(version)
				}
			}
		}
	}
	if keys := candidates.GetRegister(commit.KeyColumn); len(keys) > 0 {
		t.Last.AddVersion(keys[0])
	}
}

// isOverwritten reports whether a commit other than the deletions superseded last, a version of Last. edit has survived in its column.
// Without the record of edit, that is known only of an inserted value: a transaction has seen its row's only insert.
func (t *Tombstone) isOverwritten(last, edit *Version) bool {
	isConversionOfOverwritten := last.IsPriorValue && last.Kind == commit.KindMerge && t.overwritten[commit.Reference{Column: last.Column, ID: commit.VersionID{Dot: last.Origin}}]
	return t.overwritten[last.GetReference()] || isConversionOfOverwritten || t.IsComplete && len(t.inserts) == 1 && t.inserts[0].Dot == last.Dot &&
		last.Kind == commit.KindWrite && edit.Kind == commit.KindWrite && edit.Priority == commit.Direct && edit.Origin.IsZero() && !t.inserts[0].isRespelling()
}

// lacksColumnOf reports whether other has a value in a live column where r has none.
func (r *Row) lacksColumnOf(table *schema.Table, other *Row) bool {
	return slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		return len(other.GetRegister(column.ID)) > 0 && len(r.getCurrentRegister(column)) == 0
	})
}

// differsFrom reports whether a value in other that origin first wrote differs from the tombstone's.
func (t *Tombstone) differsFrom(other *Row, origin causal.Dot) bool {
	return slices.ContainsFunc(other.Versions, func(version Version) bool {
		last := t.Last.GetRegister(version.Column)
		return version.GetOrigin() == origin && len(last) > 0 && !slices.Equal(last[0].Value, version.Value)
	})
}

// UnfoldDeletions returns Tombstone.Deletions for the row of the given generation.
func (t *Timeline) UnfoldDeletions(generation uint32) []Version {
	return t.UnfoldMarkers(generation, t.row.ListDeletionsOf(generation))
}

// UnfoldMarkers is UnfoldDeletions for markers, which are current or superseded versions that cover the row. It modifies them.
func (t *Timeline) UnfoldMarkers(generation uint32, markers []Version) (deletions []Version) {
	isVisited := map[commit.VersionID]bool{}
	for ; len(markers) > 0; markers = markers[1:] {
		marker, count := markers[0], len(markers)
		if isVisited[marker.GetID()] {
			continue
		}
		if isVisited[marker.GetID()] = true; marker.IsFoldedFor(generation) {
			superseded, _ := t.readSuperseded(marker.Dot)
			markers = append(markers, superseded.ListDeletionsOf(generation)...)
		}
		if len(markers) == count {
			deletions = append(deletions, marker)
		}
	}
	return deletions
}

// IsFoldedFor reports whether v, which covers the given generation, can have replaced that row's deletions without their origins.
func (v *Version) IsFoldedFor(generation uint32) bool {
	return v.HasFlag(FlagFolded) || v.Generation > generation
}

// mayHaveRemoved reports whether the author of v, which covers the given generation, can have seen that row.
func (v *Version) mayHaveRemoved(generation uint32) bool {
	return v.IsFoldedFor(generation) || v.Generation == generation && !v.HasFlag(FlagRowless)
}

// collectRemoved returns the versions of the row that its deletions removed. What a repeated deletion removed was hidden already, and was
// discarded on purpose. edits holds what a deletion removed from the row while another hid it: terms, and the merged writes of a branch.
func (t *Timeline) collectRemoved(tombstone *Tombstone) (removed, discarded Row, edits []Version) {
	generation := tombstone.generation
	for pending := t.row.ListDeletionsOf(generation); len(pending) > 0; pending = pending[1:] {
		deletion := pending[0]
		if tombstone.addCause(&deletion); slices.Contains(tombstone.writers, deletion.Dot) {
			continue
		}
		tombstone.writers = append(tombstone.writers, deletion.Dot)
		superseded, isComplete := t.readSuperseded(deletion.Dot)
		tombstone.HasIncompleteRecord = tombstone.HasIncompleteRecord || !isComplete && t.HasRecord(deletion.Dot)
		repeated, own := superseded.ListDeletionsOf(generation), superseded.selectContent(generation)
		if tombstone.HasRetainedChildren = isComplete && len(tombstone.writers) == 1; deletion.mayHaveRemoved(generation) {
			if len(repeated)+len(own.GetPresence()) == 0 {
				edits = append(edits, slices.DeleteFunc(own.Versions, func(version Version) bool {
					return deletion.Kind != commit.KindMerge && !version.Column.IsTermRegister()
				})...)
				superseded, isComplete = t.inferRemoval(&deletion, generation)
				repeated, own = superseded.ListDeletionsOf(generation), superseded.selectContent(generation)
				tombstone.hasUnknownRemoval = tombstone.hasUnknownRemoval || !isComplete
			}
			tombstone.IsComplete = tombstone.IsComplete && isComplete
		}
		if pending = append(pending, repeated...); len(repeated) > 0 {
			discarded.Versions = append(discarded.Versions, own.Versions...)
		} else {
			removed.Versions = append(removed.Versions, own.Versions...)
		}
	}
	if tombstone.hasUnknownRemoval { // that deletion can have removed newer values than the others
		removed.Versions, edits = slices.DeleteFunc(removed.Versions, func(version Version) bool { return isColumn(version.Column) }), nil
	}
	sortVersions(removed.Versions)
	sortVersions(discarded.Versions)
	return removed, discarded, edits
}

// hasOtherDeletion reports whether a commit other than writer has a current or retained deletion of any row of the record.
func (t *Timeline) hasOtherDeletion(writer causal.Dot) bool {
	isOther := func(version Version) bool {
		return !isColumn(version.Column) && version.Value != nil && version.Dot != writer && version.isEffectiveDeletion()
	}
	return slices.ContainsFunc(t.row.GetPresence(), isOther) ||
		slices.ContainsFunc(t.records, func(record Supersession) bool { return slices.ContainsFunc(record.Versions, isOther) })
}

// selectContent returns the versions of the given generation, except its deletions.
func (r *Record) selectContent(generation uint32) Row {
	return Row{Versions: slices.DeleteFunc(slices.Clone(r.Versions), func(version Version) bool {
		return version.Generation != generation || !isColumn(version.Column) && version.IsDeletion()
	})}
}

func (t *Tombstone) addCause(deletion *Version) {
	isUnfolded := slices.ContainsFunc(t.Deletions, func(other Version) bool { return other.GetID() == deletion.GetID() })
	if origin := deletion.GetOrigin(); deletion.mayHaveRemoved(t.generation) && (isUnfolded || !deletion.IsFoldedFor(t.generation)) && !slices.Contains(t.Causes, origin) {
		t.Causes = append(t.Causes, origin)
	}
}

// addUndoneCauses adds the deletions that a commit undid while another kept row hidden, so that their children did not return.
func (t *Timeline) addUndoneCauses(tombstone *Tombstone, row *Row) {
	for _, version := range row.GetPresence() {
		if !version.IsDeletion() && version.Kind != commit.KindWrite {
			superseded, _ := t.readSuperseded(version.Dot)
			for _, deletion := range superseded.ListDeletionsOf(tombstone.generation) {
				tombstone.addCause(&deletion)
			}
		}
	}
}

// inferRemoval is readSuperseded for a deletion without a record of the row: a deletion marker, or one that a merge or a revert
// wrote beside another and that removed no insert.
func (t *Timeline) inferRemoval(deletion *Version, generation uint32) (removed Record, isComplete bool) {
	if deletion.Clock > MaxMarkerChecksum {
		return removed, deletion.Kind == commit.KindMerge || deletion.Kind == commit.KindRevert
	} else if deletion.Clock != 0 {
		removed.Versions = t.findRemovedByChecksum(deletion, generation)
	}
	return removed, removed.Versions != nil
}

// applyLastValues adds the last values of the tombstone's deletions to removed, and counts the versions that those replace as overwritten.
func (t *Timeline) applyLastValues(tombstone *Tombstone, removed *Row) {
	if tombstone.hasUnknownRemoval { // see collectRemoved
		return
	}
	for _, writer := range tombstone.writers {
		for _, last := range t.readLastValues(writer) {
			if last.Generation != tombstone.generation {
				continue
			}
			for _, version := range t.findRecord(writer).Versions {
				if version.Column == last.Column && !last.Column.IsTermRegister() && !version.IsLastValue() && (version.Value == nil || version.Generation == last.Generation) {
					tombstone.overwritten[version.GetReference()] = true
				}
			}
			tombstone.addReplacedValues(removed, &last)
			removed.AddVersion(last)
		}
	}
}

// ListDeletedGenerations returns, in ascending order, the generations of the deleted rows that have a current or a retained version.
func (t *Timeline) ListDeletedGenerations() []uint32 {
	generations := t.row.ListGenerations()
	for _, record := range t.records {
		for index := range record.Versions {
			if version := &record.Versions[index]; !isColumn(version.Column) && version.Value != nil && !version.IsDeletion() {
				generations = append(generations, version.Generation)
			}
		}
	}
	slices.Sort(generations)
	return slices.DeleteFunc(slices.Compact(generations), func(generation uint32) bool { return len(t.row.ListDeletionsOf(generation)) == 0 })
}

// GetLastRow returns the retained versions that stored, the deleted row, showed last. Its presence is that of stored if the inserts are collected.
func (t *Tombstone) GetLastRow(stored *Row) *Row {
	last := &Row{BirthKey: stored.BirthKey, Versions: slices.Concat(t.inserts, t.Last.Versions)}
	if len(t.inserts) == 0 {
		last.Versions = append(last.Versions, stored.GetPresence()...)
	} else if len(t.accepted) > 0 {
		acceptance := Version{Priority: commit.Pending, Value: presenceValue{flags: FlagAffirmation}.encode()}
		acceptance.Generation, acceptance.Marks = t.generation, commit.NewMarks(t.accepted)
		last.Versions = append(last.Versions, acceptance)
	}
	// An insert lacks the key that a deletion holds, and a separated row has no valid birth key.
	if markers := (&Row{Versions: stored.GetPresence()}); len(t.inserts) > 0 && len(t.Last.GetRegister(commit.KeyColumn)) == 0 &&
		!bytes.Equal(markers.GetKey(stored.BirthKey), stored.BirthKey) {
		key := markers.newLastKeyVersion(stored.BirthKey)
		key.Generation = t.generation
		last.Versions = append(last.Versions, key)
	}
	sortVersions(last.Versions)
	return last
}
