package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// Record is everything that is stored under one key: the versions of all rows that were inserted there. It is the unit of storage and
// replication. What is shown, and what conflicts, is a property of a Row, which SelectRow returns.
//
// It has the fields of a Row, so that selecting the only row of a record copies nothing.
type Record Row

// asRow converts the record for a method of Row that ignores generations.
func (r *Record) asRow() *Row { return (*Row)(r) }

// AsRecord returns a record that has only this row, and aliases it.
func (r *Row) AsRecord() *Record { return (*Record)(r) }

// GetPresence returns the presence versions of all rows, from the highest generation down.
func (r *Record) GetPresence() []Version { return r.asRow().GetPresence() }

// GetRegister is GetPresence for a column.
func (r *Record) GetRegister(column commit.ColumnID) []Version { return r.asRow().GetRegister(column) }

// GetGeneration returns the highest generation of a presence version.
func (r *Record) GetGeneration() uint32 { return r.asRow().GetGeneration() }

// AddVersion inserts a version at its rank.
func (r *Record) AddVersion(version Version) { r.asRow().AddVersion(version) }

// HasDeletion reports whether any row of the record is deleted. Another can be live.
func (r *Record) HasDeletion() bool { return r.asRow().IsDeleted() }

// HasLiveRow reports whether Row.IsShown is true for any row.
func (r *Record) HasLiveRow() bool {
	for row := range r.IterateRows() {
		if row.IsShown() {
			return true
		}
	}
	return false
}

// HasKeyVersion reports whether Row.HasKeyVersion is true for any row.
func (r *Record) HasKeyVersion() bool { return r.asRow().HasKeyVersion() }

// HasTags reports whether Row.HasTags is true for any row.
func (r *Record) HasTags() bool { return r.asRow().HasTags() }

// GetFingerprint is Row.GetFingerprint for all rows.
func (r *Record) GetFingerprint() uint64 { return r.asRow().GetFingerprint() }

func (r *Record) findVersion(reference commit.Reference) int { return r.asRow().findVersion(reference) }

func (r *Record) removeVersions(isRemoved func(*Version) bool) []Version {
	return r.asRow().removeVersions(isRemoved)
}

// RowID identifies a row within its table. It never changes.
type RowID struct {
	// Key is the birth key: the primary key that the row was inserted with, and the key of its record.
	Key        string
	Generation uint32
}

// Append appends the birth key and, unless it is zero, the generation as one more key component.
func (id RowID) Append(buffer []byte) []byte {
	if buffer = append(buffer, id.Key...); id.Generation == 0 {
		return buffer
	}
	return value.AppendReversibleKey(buffer, value.FromInteger(int64(id.Generation)))
}

// Compare orders IDs by birth key, and then by generation.
func (id RowID) Compare(other RowID) int {
	return cmp.Or(cmp.Compare(id.Key, other.Key), cmp.Compare(id.Generation, other.Generation))
}

// HasOneRow reports whether all versions have one generation, and none can be a stray. The record then equals that row.
func (r *Record) HasOneRow() bool {
	for index := 1; index < len(r.Versions); index++ {
		if r.Versions[index].Generation != r.Versions[0].Generation {
			return false
		}
	}
	return !r.asRow().hasSeparationMarker()
}

// GetLastGeneration returns the generation of the last row that was inserted under the key. A record that has only
// rowless deletions returns the generation of the last of those.
func (r *Record) GetLastGeneration() uint32 {
	presence := r.GetPresence()
	for index := range presence {
		if !presence[index].HasFlag(FlagRowless) {
			return presence[index].Generation
		}
	}
	return r.GetGeneration()
}

// GetNextGeneration returns the generation that an insert of the key takes.
func (r *Record) GetNextGeneration() (next uint32) {
	for index := range r.Versions {
		version := &r.Versions[index]
		if next = max(next, version.Generation+1); version.Column == commit.PresenceColumn && version.GetRangeEnd() != OpenRangeEnd {
			next = max(next, version.GetRangeEnd())
		}
	}
	return next
}

// ListGenerations returns the generations of the record's rows, live or not, in ascending order.
func (r *Record) ListGenerations() (generations []uint32) {
	legacy := r.getLegacyGeneration()
	for index := range r.Versions {
		if version := &r.Versions[index]; (version.Generation >= legacy || version.isOfReservedColumn()) && !version.HasFlag(FlagRowless) {
			generations = append(generations, version.Generation)
		}
	}
	for _, verdict := range r.Verdicts { // a scope can lack every version of a row that is in a conflict
		if verdict.Kind == VerdictPartial {
			generations = append(generations, verdict.Generation)
		}
	}
	slices.Sort(generations)
	return slices.Compact(generations)
}

// ListDeletionsOf returns the presence versions that hide the row of the given generation.
func (r *Record) ListDeletionsOf(generation uint32) (deletions []Version) {
	for _, version := range r.GetPresence() {
		if r.isHiddenBy(generation, &version) {
			deletions = append(deletions, version)
		}
	}
	return deletions
}

func (r *Record) isHiddenBy(generation uint32, presence *Version) bool {
	return presence.Covers(generation) && !r.isExemptArrival(generation, presence) && !r.isBeyondSalvagedRange(generation, presence) &&
		(generation <= presence.Generation || !r.hasClosedCopy(presence))
}

// SelectRow returns the row of the given generation: its own versions, and a rowless copy of every other version that hides it.
// The result can be the record itself, and aliases its values and history.
func (r *Record) SelectRow(generation uint32) *Row {
	if r.GetGeneration() == generation && r.HasOneRow() {
		return r.asRow()
	}
	return r.selectRowFrom(r.Versions, generation, r.getLegacyGeneration())
}

// selectRowFrom is SelectRow for candidates, a subsequence of the record's versions with all that are of the row or cover it.
func (r *Record) selectRowFrom(candidates []Version, generation, legacyGeneration uint32) *Row {
	row := &Row{BirthKey: r.BirthKey, History: r.History, Verdicts: r.Verdicts, IsSuppressed: slices.Contains(r.ListSuppressed(), generation)}
	row.Versions, row.Strays = r.splitCandidates(candidates, generation, legacyGeneration, nil, nil)
	row.Strays = slices.DeleteFunc(row.Strays, func(stray Version) bool { return stray.isReserveCopy() })
	return row
}

// SelectLastRow is SelectRow for GetLastGeneration.
func (r *Record) SelectLastRow() *Row { return r.SelectRow(r.GetLastGeneration()) }

// splitRow appends the versions of SelectRow to selected. It appends the row's strays to others and, unless that is nil, the other rows.
func (r *Record) splitRow(generation uint32, selected, others []Version) (_, _ []Version) {
	return r.splitCandidates(r.Versions, generation, r.getLegacyGeneration(), selected, others)
}

func (r *Record) splitCandidates(candidates []Version, generation, legacyGeneration uint32, selected, others []Version) (_, _ []Version) {
	isLegacy, hasCopies := generation == legacyGeneration, false
	for index := range candidates {
		version := &candidates[index]
		if version.Generation == generation || isLegacy && version.Generation < generation && !version.HasFlag(flagExact) && !version.isOfReservedColumn() {
			selected = append(selected, *version)
			continue
		}
		if others != nil {
			others = append(others, *version)
		}
		if r.isHiddenBy(generation, version) {
			deletion := version.WithRange(generation, generation+1)
			deletion.Priority = max(deletion.Priority, commit.Derived)
			selected, hasCopies = append(selected, deletion), true
		}
	}
	if hasCopies {
		sortVersions(selected)
	}
	selected, strays := splitStrays(selected)
	if others = append(others, strays...); len(strays) > 0 {
		sortVersions(others)
	}
	return selected, others
}

// FindLiveRow returns the last row of the record that is visible and has key, which is the record's birth key, or nil.
func (r *Record) FindLiveRow(key []byte) *Row {
	presence := r.GetPresence()
	for index := range presence {
		if !presence[index].isEffectiveDeletion() {
			if row := r.SelectRow(presence[index].Generation); row.IsVisible() && (!row.HasKeyVersion() || bytes.Equal(row.GetKey(key), key)) {
				return row
			}
		}
	}
	return nil
}

// GetID returns the ID of the row.
func (r *Row) GetID() RowID { return RowID{string(r.BirthKey), r.GetGeneration()} }

// Copy returns a copy of the record that aliases nothing.
func (r *Record) Copy() (*Record, error) {
	copied := &Record{BirthKey: bytes.Clone(r.BirthKey)}
	return copied, copied.Decode(r.Append(nil))
}
