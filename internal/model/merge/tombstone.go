package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Tombstone is the content of a deleted row.
type Tombstone struct {
	// Deletions lists the commits that keep the row deleted, and the deletions that those superseded or repeated.
	// Each commit is followed by the origin of its deletion.
	Deletions []causal.Dot
	// OriginalDeletions lists the origins of the deletions that a revert among Deletions put back in effect by undoing the row's return,
	// those of the replacements that a merge left pending beside a deletion, and those of the row's removals that the key's later rows
	// have superseded. All of them removed children too.
	OriginalDeletions []causal.Dot
	// Last holds, for each column, the version that the row showed before the deletions.
	Last Row
	// IsComplete is false if garbage collection may have removed a version of Last.
	IsComplete bool
	// HasRetainedChildren is true if the row has the record of its only deletion. Garbage collection keeps that record
	// and those of the rows that the deletion cascaded to together.
	HasRetainedChildren bool
	// IsAmbiguous is true if a resolution discarded another row that was inserted under the key concurrently with the
	// deletion. A reference to the key can mean either row.
	IsAmbiguous bool
	// hasUnknownRemoval is true if a deletion is a marker, and this node lacks the versions that it removed.
	hasUnknownRemoval bool
	// generation is that of the latest row with the key that no resolution has discarded.
	generation uint32
	// inserts holds the live presence versions, current or removed by the deletions.
	inserts []Version
	// overwritten holds the versions that a commit other than the deletions superseded.
	overwritten map[commit.Reference]bool
}

// GetTombstone returns the content of the row, which is deleted.
func (t *Timeline) GetTombstone(table *schema.Table) Tombstone {
	tombstone := Tombstone{IsComplete: true, HasRetainedChildren: true, generation: t.row.GetGeneration()}
	removed, discarded := t.collectRemoved(&tombstone)
	tombstone.overwritten = t.collectReferences(func(by causal.Dot) bool { return !slices.Contains(tombstone.Deletions, by) })
	t.applyLastValues(&tombstone, &removed)

	live := slices.DeleteFunc(slices.Concat(t.row.GetPresence(), removed.GetPresence()), func(presence Version) bool {
		return presence.IsDeletion() || t.hasOutlivedRow(table, &presence, &removed, &discarded)
	})
	if sortVersions(live); len(live) > 0 {
		tombstone.generation, tombstone.inserts = live[0].Generation, slices.CompactFunc(slices.Clone(live), func(left, right Version) bool { return left.GetID() == right.GetID() })
	}
	if t.row.GetGeneration() > tombstone.generation {
		tombstone.OriginalDeletions = append(tombstone.OriginalDeletions, t.listRemovalsOf(tombstone.inserts, tombstone.generation)...)
	}
	// One resolution can have kept a row while another discarded its insertion.
	if t.row.lacksColumnOf(table, &discarded, tombstone.generation) &&
		!slices.ContainsFunc(removed.Versions, func(version Version) bool {
			return isColumn(version.Column) && version.Generation == tombstone.generation
		}) {
		removed = discarded
	}
	candidates := Row{Versions: make([]Version, 1, max(1, len(removed.Versions)))}
	candidates.Versions[0].Generation = tombstone.generation
	for _, version := range removed.Versions[len(removed.GetPresence()):] {
		// One deletion can have removed an edit, and a concurrent one the value before that edit.
		isNewer := func(other Version) bool {
			return other.Generation == tombstone.generation && !tombstone.overwritten[other.GetReference()]
		}
		if isNewer(version) || version.Generation == tombstone.generation && !slices.ContainsFunc(removed.GetRegister(version.Column), isNewer) {
			candidates.Versions = append(candidates.Versions, version)
		}
	}
	tombstone.Last.Versions = removed.Versions[:0] // removed is not read again
	for _, column := range slices.Concat(table.Columns, table.DroppedColumns) {
		if shown := candidates.FindShown(table, column); shown != nil {
			tombstone.Last.AddVersion(combineEqualReferences(candidates.GetRegister(column.ID), *shown))
		}
	}
	tombstone.IsAmbiguous = slices.ContainsFunc(discarded.GetPresence(), func(insertion Version) bool {
		return !insertion.IsDeletion() && insertion.Generation >= tombstone.generation && tombstone.differsFrom(&discarded, insertion.GetOrigin()) &&
			!slices.ContainsFunc(live, func(presence Version) bool { return presence.GetOrigin() == insertion.GetOrigin() })
	})
	return tombstone
}

// listDeletionsOfEarlierRows returns the commits whose deletions in row, with their origins, removed an earlier row with the key
// than that of the tombstone.
func (t *Tombstone) listDeletionsOfEarlierRows(row *Row) (deletions []causal.Dot) {
	for _, version := range row.GetPresence() {
		if version.isEffectiveDeletion() && version.Generation < t.generation {
			deletions = append(deletions, version.Dot, version.GetOrigin())
		}
	}
	return deletions
}

// listRemovalsOf returns the origins of the retained deletions and replacements that superseded one of inserts, which are presence
// versions, in the row of the given generation.
func (t *Timeline) listRemovalsOf(inserts []Version, generation uint32) (origins []causal.Dot) {
	for _, removal := range (&Row{Versions: t.listVersions()}).GetPresence() {
		record := t.findRecord(removal.Dot)
		if record == nil || removal.Priority == commit.Pending || !removal.IsDeletion() && removal.Generation <= generation ||
			getMoveRecord(removal.Value).getDestination(generation) != nil {
			continue
		}
		if slices.ContainsFunc(inserts, func(insert Version) bool {
			return insert.Generation == generation && slices.ContainsFunc(record.Versions, func(version Version) bool { return version.GetReference() == insert.GetReference() })
		}) {
			origins = append(origins, removal.GetOrigin(), removal.Dot)
		}
	}
	return origins
}

// isOverwritten reports whether a commit other than the deletions superseded last, a version of Last. edit has survived in its column.
// Without the record of edit, that is known only of an inserted value: a transaction has seen its row's only insert.
func (t *Tombstone) isOverwritten(last, edit *Version) bool {
	return t.overwritten[last.GetReference()] || t.IsComplete && len(t.inserts) == 1 && t.inserts[0].Dot == last.Dot &&
		last.Kind == commit.KindWrite && edit.Kind == commit.KindWrite && edit.Priority == commit.Direct && edit.Origin.IsZero() && !t.inserts[0].isRespelling()
}

// hasOutlivedRow reports whether presence is a live version without values, such as an affirmation, whose row was
// discarded or replaced. removed and discarded are the results of collectRemoved.
func (t *Timeline) hasOutlivedRow(table *schema.Table, presence *Version, removed, discarded *Row) bool {
	if slices.ContainsFunc(t.row.Versions, func(version Version) bool { return isColumn(version.Column) && version.Dot == presence.Dot }) {
		return false
	}
	isOfRow := func(version Version) bool {
		return isColumn(version.Column) && version.Generation == presence.Generation
	}
	if presence.Priority == commit.Pending { // a row that several reverts brought back can have no other presence
		return presence.Generation != removed.GetGeneration() || removed.findVersion(presence.GetReference()) < 0 || !slices.ContainsFunc(removed.Versions, isOfRow)
	}
	return !slices.ContainsFunc(removed.Versions, isOfRow) &&
		slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
			return len(removed.GetRegister(column.ID)) > 0 &&
				!slices.ContainsFunc(slices.Concat(t.row.GetRegister(column.ID), discarded.GetRegister(column.ID)), isOfRow)
		})
}

// lacksColumnOf reports whether other has a value of the given generation in a live column where r has none.
func (r *Row) lacksColumnOf(table *schema.Table, other *Row, generation uint32) bool {
	isOfRow := func(version Version) bool { return version.Generation == generation }
	return slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		return slices.ContainsFunc(other.GetRegister(column.ID), isOfRow) && !slices.ContainsFunc(r.GetRegister(column.ID), isOfRow)
	})
}

// differsFrom reports whether a value in other that origin first wrote differs from the tombstone's.
func (t *Tombstone) differsFrom(other *Row, origin causal.Dot) bool {
	return slices.ContainsFunc(other.Versions, func(version Version) bool {
		last := t.Last.GetRegister(version.Column)
		return version.GetOrigin() == origin && len(last) > 0 && !slices.Equal(last[0].Value, version.Value)
	})
}

// collectRemoved returns the versions that the row's deletions removed, and lists those in tombstone.
// What a repeated deletion removed was hidden already, and was discarded on purpose.
func (t *Timeline) collectRemoved(tombstone *Tombstone) (removed, discarded Row) {
	var writers []causal.Dot
	for pending := slices.Clone(t.row.GetPresence()); len(pending) > 0; pending = pending[1:] {
		deletion := pending[0]
		if deletion.isPendingReplacement() {
			tombstone.OriginalDeletions = append(tombstone.OriginalDeletions, deletion.GetOrigin())
		}
		if !deletion.isEffectiveDeletion() || slices.Contains(writers, deletion.Dot) {
			continue
		}
		writers = append(writers, deletion.Dot)
		tombstone.Deletions = append(tombstone.Deletions, deletion.Dot, deletion.GetOrigin())
		if deletion.Kind == commit.KindRevert {
			for _, original := range t.listOriginalDeletions(deletion) {
				tombstone.OriginalDeletions = append(tombstone.OriginalDeletions, original.GetOrigin())
			}
		}
		superseded, isComplete := t.readSuperseded(deletion.Dot)
		tombstone.HasRetainedChildren = tombstone.HasRetainedChildren && isComplete && len(writers) == 1
		if len(superseded.GetPresence()) == 0 {
			superseded, isComplete = t.inferRemoval(&deletion)
			tombstone.hasUnknownRemoval = tombstone.hasUnknownRemoval || len(superseded.Versions) == 0 && deletion.Clock <= MaxMarkerChecksum
		}
		if tombstone.IsComplete = tombstone.IsComplete && isComplete; superseded.IsDeleted() {
			pending = append(pending, superseded.GetPresence()...)
			discarded.Versions = append(discarded.Versions, superseded.Versions...)
		} else if removed.Versions == nil {
			removed = superseded
		} else {
			removed.Versions = append(removed.Versions, superseded.Versions...)
		}
	}
	if tombstone.hasUnknownRemoval { // that deletion can have removed newer values than the others
		removed.Versions = slices.DeleteFunc(removed.Versions, func(version Version) bool { return isColumn(version.Column) })
	}
	sortVersions(removed.Versions)
	sortVersions(discarded.Versions)
	return removed, discarded
}

// isPendingReplacement reports whether v is the presence of a branch's row, which a deletion outranked in the merge.
func (v *Version) isPendingReplacement() bool {
	return v.Kind == commit.KindMerge && v.Priority == commit.Pending && !v.IsDeletion() && !v.IsAffirmation()
}

// inferRemoval is readSuperseded for a deletion that has no record: a deletion marker, or one that superseded no presence.
func (t *Timeline) inferRemoval(deletion *Version) (removed Row, isComplete bool) {
	if deletion.Clock != 0 && deletion.Clock <= MaxMarkerChecksum {
		if removed.Versions = t.findRemovedByChecksum(deletion); removed.Versions == nil && deletion.Kind == commit.KindMerge {
			if last, hasAll := t.readLastRemoval(deletion.Generation); hasAll && matchesMarker(last.Versions, deletion) {
				removed = last
			}
		}
		return removed, removed.Versions != nil
	} else if deletion.Kind == commit.KindMerge || deletion.Kind == commit.KindRevert {
		return t.readLastRemoval(deletion.Generation)
	}
	return removed, false
}

// readSuperseded returns the versions that a commit removed, and whether it has all of them. For a reference that a merge has
// cleared, that is the one which the row had on the branch.
func (t *Timeline) readSuperseded(by causal.Dot) (superseded Row, isComplete bool) {
	if record := t.findRecord(by); record != nil {
		superseded.Versions, isComplete = t.appendCompleted(nil, record)
		superseded.Versions = t.replaceByClearedReferences(superseded.Versions, record)
		sortVersions(superseded.Versions)
	}
	return superseded, isComplete
}

// readLastRemoval is readSuperseded for the latest deletion of the shown row of the given generation. It stands for a
// deletion that a merge or revert added beside it, which superseded nothing.
func (t *Timeline) readLastRemoval(generation uint32) (removed Row, isComplete bool) {
	var clock causal.Clock
	for _, deletion := range (&Row{Versions: t.listVersions()}).GetPresence() {
		if deletion.isEffectiveDeletion() && deletion.Generation == generation && deletion.Clock >= clock {
			if superseded, hasAll := t.readSuperseded(deletion.Dot); superseded.IsShown() {
				removed, isComplete, clock = superseded, hasAll, deletion.Clock
			}
		}
	}
	return removed, isComplete
}
