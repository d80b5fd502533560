package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// A deletion hides every concurrent insert of its key, which can be the deleted row again. A primary key update is known to bring
// another row, so its presence has a mark of firstGenerationSubject, and the deletion of an earlier generation does not hide it.
// That deletion stays in the presence, where it suppresses its own row, until a resolution or its revert supersedes it.

// maxSearchedGenerations limits the generations of a key whose default identities are computed to find a row among them.
const maxSearchedGenerations = 16

// getFirstGeneration returns the lowest generation whose deletion hides the latest row with the key.
func (r *Row) getFirstGeneration() uint32 {
	marked := r.getMarkedFirstGeneration()
	first := marked
	for _, version := range r.GetPresence() {
		if !version.isEffectiveDeletion() || version.Generation < marked {
			continue
		} else if version.Generation == marked || !r.isDeletionOfOtherMovedRow(&version) {
			return marked
		}
		first = max(first, version.Generation+1)
	}
	return first
}

// isDeletionOfOtherMovedRow reports whether deletion removed a row that held the key while the latest row was away from it, and that a
// concurrent primary key update took away again. It suppresses that row under its new key.
func (r *Row) isDeletionOfOtherMovedRow(deletion *Version) bool {
	if deletion.Generation >= r.GetGeneration() || deletion.Marks.IsEmpty() {
		return false
	}
	removals, arrivals := deletion.getMarks().SelectSubject(removalSubject), r.listArrivals()
	return len(removals) == 1 && len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(arrival Version) bool {
		firstSource := arrival.getFirstSource()
		return arrival.IsDeletion() || firstSource == 0 || firstSource == removals[0].Identity || !deletion.removesMovedRow(&arrival)
	})
}

// getMarkedFirstGeneration returns the lowest generation under which the latest row with the key can have held it.
func (r *Row) getMarkedFirstGeneration() (first uint32) {
	for index, arrival := range r.listArrivals() {
		marks := arrival.getMarks().SelectSubject(firstGenerationSubject)
		if len(marks) == 0 || arrival.IsDeletion() {
			return 0
		} else if generation := min(marks[0].Identity, arrival.Generation); index == 0 || generation < first {
			first = generation
		}
	}
	return first
}

// setFirstGeneration returns m with the mark for first, which zero does not need.
func (m ReferenceMarks) setFirstGeneration(first uint32) ReferenceMarks {
	if first == 0 {
		return m.ReplaceSubject(firstGenerationSubject)
	}
	return m.ReplaceSubject(firstGenerationSubject, commit.Mark{Subject: firstGenerationSubject, Identity: first})
}

// findFirstGeneration returns the lowest generation under which the row with the marks m has held key, where it now gets generation.
func (m ReferenceMarks) findFirstGeneration(key []byte, generation uint32) uint32 {
	for earlier := generation - min(generation, maxSearchedGenerations); earlier < generation; earlier++ {
		if slices.Contains(m, commit.Mark{Subject: sourceSubject, Identity: GetDefaultIdentity(key, earlier)}) {
			return earlier
		}
	}
	return generation
}

// hasDeletionFrom reports whether the presence has an effective deletion of the given generation or a later one.
func (r *Row) hasDeletionFrom(generation uint32) bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.isEffectiveDeletion() && version.Generation >= generation })
}

// hasDeletionOf reports whether the presence has an effective deletion that would hide the latest row of other.
func (r *Row) hasDeletionOf(other *Row) bool {
	combined := Row{Versions: slices.Clone(other.GetPresence())}
	for _, version := range r.GetPresence() {
		if version.isEffectiveDeletion() {
			combined.AddVersion(version)
		}
	}
	return r.hasDeletionFrom(combined.getFirstGeneration())
}

// IsDeletionOfEarlierRow reports whether presence is an effective deletion that does not hide the latest row with the key.
func (r *Row) IsDeletionOfEarlierRow(presence *Version) bool {
	return presence.isEffectiveDeletion() && presence.Generation < r.getFirstGeneration()
}

// HasOnlyEarlierDeletions reports whether the row is shown beside the deletion of an earlier row, and has no pending one of its own.
func (r *Row) HasOnlyEarlierDeletions() bool {
	return r.IsShown() && len(r.ListDeletions()) > 0 &&
		!slices.ContainsFunc(selectGeneration(r.GetPresence(), r.GetGeneration()), func(version Version) bool { return version.IsDeletion() })
}

// outlastsWrites reports whether presence must stay when a change that does not decide its conflict passes the key to another row,
// or deletes that. A replacement with the record before the move need not, because the new presence repeats that record.
func (r *Row) outlastsWrites(presence *Version) bool {
	return presence.Priority != commit.Pending && slices.ContainsFunc(r.GetPresence(), func(move Version) bool {
		return presence.IsDeletion() && presence.removesMovedRow(&move) || len(presence.listUnrecordedRemovals(&move)) > 0
	})
}

// isRemovalOfEarlierRow reports whether version is a presence that stays beside the latest row with the key, and is no write of it.
func (r *Row) isRemovalOfEarlierRow(version *Version) bool {
	return !isColumn(version.Column) && version.Generation < r.GetGeneration() && (r.IsDeletionOfEarlierRow(version) || r.outlastsWrites(version))
}

// isUnaffectedBy reports whether the row would show the same with removal, an effective presence version.
func (r *Row) isUnaffectedBy(removal *Version) bool {
	if removal.IsDeletion() {
		return removal.Generation < r.getFirstGeneration()
	}
	return removal.Generation < r.countRemovedRows()
}

// splitLastingRemovals returns the row's presence without the versions for which outlastsWrites is true, and the
// lowest generation that none of those deletes. It leaves out none if the rest would not have the row's state, which a revert
// of the write reads from the superseded versions.
func (r *Row) splitLastingRemovals() (rest *Row, firstGeneration uint32) {
	if !r.HasCompetingMoves() {
		return r, 0
	}
	rest = new(Row)
	for _, version := range r.GetPresence() {
		if !r.outlastsWrites(&version) {
			rest.Versions = append(rest.Versions, version)
		} else if version.IsDeletion() {
			firstGeneration = max(firstGeneration, version.Generation+1)
		}
	}
	if len(rest.listArrivals()) == 0 || rest.IsDeleted() != r.IsDeleted() {
		return r, 0
	}
	return rest, firstGeneration
}

// keepEarlierRemovals calls supersede, and then puts back the removals of earlier rows that the step's change does not expect.
func (d *Draft) keepEarlierRemovals(supersede func()) {
	var kept []Version
	for index, version := range d.previous.GetPresence() {
		if d.relations[index] != relationExpected && d.row.findVersion(version.GetReference()) >= 0 &&
			(version.isEffectiveDeletion() || d.previous.outlastsWrites(&version)) {
			kept = append(kept, version)
		}
	}
	supersede()
	for _, version := range kept {
		if d.row.findVersion(version.GetReference()) < 0 {
			d.row.AddVersion(version)
		}
	}
}

// listKeyUpdateMarks returns the marks of its primary key updates that the shown row keeps when its presence is written again.
func (r *Row) listKeyUpdateMarks() ReferenceMarks {
	if !r.IsShown() {
		return nil
	}
	return r.listSources().setFirstGeneration(r.getFirstGeneration())
}

// SelectKeyUpdates returns m without its reference marks.
func (m ReferenceMarks) SelectKeyUpdates() ReferenceMarks {
	return slices.DeleteFunc(slices.Clone(m), isReferenceMark)
}
