package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
)

// This file holds the steps of a Draft that involve several rows of its record.

// maxClosedMarkerCount is the number of closed ranges above which an insert folds them into one.
const maxClosedMarkerCount = 8

// SelectRow makes the following steps apply to the row of the given generation.
func (d *Draft) SelectRow(generation uint32) {
	if generation != d.generation {
		d.setRecord(d.GetRecord(), generation)
	}
}

// GetGeneration returns the generation of the selected row.
func (d *Draft) GetGeneration() uint32 { return d.generation }

// setRecord replaces the draft's versions with those of record, which must not alias them.
func (d *Draft) setRecord(record *Record, generation uint32) {
	if d.otherRows == nil {
		d.otherRows = []Version{}
	}
	d.row.Versions, d.otherRows = record.splitRow(generation, d.row.Versions[:0], d.otherRows[:0])
	d.generation, d.stored = generation, d.storedRecord.SelectRow(generation)
}

// GetRecord returns a copy of the record after the steps so far.
func (d *Draft) GetRecord() *Record {
	record, others := &Record{BirthKey: d.row.BirthKey, Versions: slices.Grow(slices.Clone(d.otherRows), len(d.row.Versions))}, Row{Versions: d.otherRows}
	for _, version := range d.row.Versions {
		if isColumn(version.Column) || others.findVersion(version.GetReference()) < 0 {
			record.AddVersion(version)
		}
	}
	d.carryLegacyDeletions(record)
	return record
}

// editRecord lets edit change the versions of all rows.
func (d *Draft) editRecord(edit func(*Record)) {
	record := d.GetRecord()
	edit(record)
	d.carryLegacyDeletions(record)
	d.setRecord(record, d.generation)
}

// reclassifyStrays follows the return of the selected row's inserts. Without them, a version with default tags can pass for one of a separated insert.
func (d *Draft) reclassifyStrays() {
	if d.row.hasSeparationMarker() {
		d.editRecord(func(*Record) {})
	}
}

// SupersedeInRecord supersedes the versions of any row for which isSuperseded is true.
func (d *Draft) SupersedeInRecord(isSuperseded func(*Version) bool) {
	d.editRecord(func(record *Record) { record.removeVersions(isSuperseded) })
}

// removeVersions removes and returns the versions for which isRemoved is true.
func (r *Row) removeVersions(isRemoved func(*Version) bool) (removed []Version) {
	kept := make([]Version, 0, len(r.Versions))
	for index := range r.Versions {
		if version := &r.Versions[index]; isRemoved(version) {
			removed = append(removed, *version)
		} else {
			kept = append(kept, *version)
		}
	}
	r.Versions = kept
	return removed
}

// WriteVersion writes version to the row of its own generation, with its origin and marks.
func (d *Draft) WriteVersion(version Version, priority commit.Priority) {
	if version.Generation == d.generation {
		d.rewrite(version, priority)
	} else {
		d.editRecord(func(record *Record) { d.addToRecord(record, version, priority) })
	}
}

func (d *Draft) addToRecord(record *Record, version Version, priority commit.Priority) {
	record.AddVersion(d.stampVersion(version, priority, record.Versions))
}

// AddLastValue records version in the history of the operation, without adding it to its row; see commit.Write.IsLastValue.
func (d *Draft) AddLastValue(version Version) {
	if !version.isDrafted() {
		version.Origin = version.GetOrigin()
	}
	version.ReplacesDeleted = true
	d.lastValues = append(d.lastValues, commit.Write{Column: version.Column, Priority: commit.Derived, Value: version.Value, Annotation: version.Annotation})
}

// ReleaseRow takes the selected row out of the ranges of its deletions for which isUndone is true. They go on hiding the other rows.
func (d *Draft) ReleaseRow(isUndone func(deletion *Version) bool) {
	d.editRecord(func(record *Record) {
		before := &Record{Versions: record.Versions}
		for _, version := range record.removeVersions(func(version *Version) bool { return before.isHiddenBy(d.generation, version) && isUndone(version) }) {
			if version.IsFoldedFor(d.generation) {
				d.releasedGenerations = append(d.releasedGenerations, d.generation)
			}
			if version.Generation > d.generation { // see hidesEarlierRows
				d.addToRecord(record, version, version.Priority)
				continue
			}
			end := version.Generation
			for end < d.generation && before.isHiddenBy(end, &version) {
				end++
			}
			if version.Generation < end {
				d.addToRecord(record, version.WithRange(version.Generation, end), version.Priority)
			}
			start := d.generation + 1
			for start < before.GetNextGeneration() && !before.isHiddenBy(start, &version) { // see isExemptArrival
				start++
			}
			if start < min(before.GetNextGeneration(), version.GetRangeEnd()) {
				d.addToRecord(record, version.WithRange(start, version.GetRangeEnd()), version.Priority)
			}
		}
	})
}

// NewDeletion returns an unstamped deletion of the selected row, whose record is at birthKey. Its range is open if the row is the last
// of the record and has that key. It stores its tags, because it removes the inserts from which the default follows.
func (d *Draft) NewDeletion(birthKey []byte) Version {
	row := &d.row
	if len(row.GetPresence()) == 0 {
		row = d.stored
	}
	key, spelling := row.getSpelledKey(birthKey)
	deletion := presenceValue{flags: flagDeleted, spelling: spelling}
	if !bytes.Equal(key, birthKey) {
		deletion.key, deletion.rangeLength = key, 1
	} else if (&Record{Versions: d.otherRows}).GetNextGeneration() > d.generation+1 {
		deletion.rangeLength = 1
	}
	version := d.newPresence(deletion, d.generation)
	if row.HasReferenceMarks() || row.HasTags() || row.HasPreviousKey() {
		marks := row.GetPresenceMarks().SetIdentity(row.GetIdentity(birthKey), birthKey, d.generation)
		version.Marks = commit.NewMarks(slices.Concat(version.getMarks(), marks, row.ReadMoves().MarkRemoval(), row.markSeenTags(tagSubject, 0)))
	}
	return version
}

// newPresence returns an unstamped presence version. It repeats what the record holds of key updates of format 3.
func (d *Draft) newPresence(presence presenceValue, generation uint32) Version {
	version := Version{Annotation: commit.Annotation{Generation: generation}}
	move, marks := d.storedRecord.ReadMoves().RepeatRecord()
	presence.move, version.Marks = move, commit.NewMarks(marks)
	if generation > 0 {
		presence.flags |= flagExact
	}
	version.Value = presence.encode()
	return version
}

// GetGuardedKey returns the key whose record needs AddGuard for v, a new presence version of the record at birthKey, or nil.
func (v *Version) GetGuardedKey(birthKey []byte) []byte {
	if !v.isEffectiveDeletion() || !v.Origin.IsZero() || v.HasFlag(FlagRowless) || v.GetRangeEnd() == OpenRangeEnd {
		return nil
	}
	return (&Row{Versions: []Version{*v}}).GetKey(birthKey)
}

// AddGuard adds a step that hides the concurrent inserts of the record's key, which the row of deletion had.
func (d *Draft) AddGuard(deletion *Version) {
	d.beginStep()
	d.editRecord(func(record *Record) {
		// An insert or an open range of the same commit has decided the key.
		if !slices.ContainsFunc(record.GetPresence(), func(version Version) bool {
			return version.isDrafted() && version.Origin.IsZero() && (version.isKeyWrite() || version.GetRangeEnd() == OpenRangeEnd)
		}) {
			guard := presenceValue{flags: flagDeleted | FlagRowless, spelling: getSpelling(deletion.Value)}
			d.addToRecord(record, d.newPresence(guard, record.GetNextGeneration()), deletion.Priority)
		}
	})
}

// selectNewRow selects the row that an insert creates, and closes the open ranges before it.
func (d *Draft) selectNewRow(foldsMarkers bool) {
	if len(d.row.Versions)+len(d.otherRows) == 0 {
		return
	}
	d.SelectRow(d.GetRecord().GetNextGeneration())
	d.ReleaseRow(func(*Version) bool { return true })
	if foldsMarkers && len(d.otherRows) > maxClosedMarkerCount {
		d.editRecord(d.foldMarkers)
	}
}

// foldMarkers replaces each run of deletions with adjacent ranges by one. It leaves those of a row that has other versions, which
// its conflict names, and those of the step.
func (d *Draft) foldMarkers(record *Record) {
	versions := record.Versions
	isFoldable := func(marker *Version) bool {
		return !isColumn(marker.Column) && marker.isEffectiveDeletion() && marker.GetRangeEnd() != OpenRangeEnd && !marker.isDrafted() &&
			!slices.ContainsFunc(versions, func(other Version) bool {
				return marker.Covers(other.Generation) && (isColumn(other.Column) || !other.IsDeletion() || record.isSalvagedOriginal(&other) || record.hasClosedCopy(&other))
			})
	}
	remaining := Record{Versions: versions}
	markers := remaining.removeVersions(isFoldable)
	if len(markers) < maxClosedMarkerCount || record.HasCompetingMoves() {
		return
	}
	record.Versions = remaining.Versions
	for slices.Reverse(markers); len(markers) > 0; {
		count, end := 1, markers[0].GetRangeEnd()
		for ; count < len(markers) && markers[count].Generation <= end; count++ {
			end = max(end, markers[count].GetRangeEnd())
		}
		if count == 1 {
			record.AddVersion(markers[0])
		} else {
			folded := presenceValue{flags: flagDeleted | FlagRowless | FlagFolded, rangeLength: end - markers[0].Generation, spelling: getSpelling(markers[0].Value)}
			d.addToRecord(record, d.newPresence(folded, markers[0].Generation), commit.Direct)
		}
		markers = markers[count:]
	}
}
