package merge

import (
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A live row is suppressed if a deletion in another record hides it: that of the original of a copy, or one under the key that a key
// update of formats 2 and 3 took it from. It keeps its versions, is in no table or index, and has a delete conflict. Package derive stores
// which rows are. Drafts and the other merge rules ignore it.
//
// flagSuppressed alone selects the highest generation. For any other set, a zero, a count and the generations follow the flags.

// IsVisible reports whether the row is live, and neither suppressed nor hidden by a Verdict.
func (r *Row) IsVisible() bool { return r.IsShown() && !r.IsSuppressed && !r.isHiddenByVerdict() }

// ListSuppressed returns the generations of the record's suppressed rows, in ascending order.
func (r *Record) ListSuppressed() []uint32 {
	if r.IsSuppressed {
		return append(slices.Clip(r.earlierSuppressed), r.GetGeneration())
	}
	return r.earlierSuppressed
}

// SetSuppressed is the inverse of ListSuppressed. It ignores a generation that has no row.
func (r *Record) SetSuppressed(generations []uint32) {
	if r.IsSuppressed, r.earlierSuppressed = false, nil; len(generations) == 0 {
		return
	}
	for _, generation := range r.ListGenerations() {
		if generation == r.GetGeneration() {
			r.IsSuppressed = slices.Contains(generations, generation)
		} else if slices.Contains(generations, generation) {
			r.earlierSuppressed = append(r.earlierSuppressed, generation)
		}
	}
}

func (r *Record) appendSuppressed(buffer []byte) []byte {
	if r.Verdicts != nil {
		return AppendVerdicts(append(buffer, storedVerdictsPrefix...), r.Verdicts)
	} else if len(r.earlierSuppressed) == 0 {
		return buffer
	}
	generations := r.ListSuppressed()
	buffer = binary.AppendUvarint(append(buffer, 0), uint64(len(generations)))
	for _, generation := range generations {
		buffer = binary.AppendUvarint(buffer, uint64(generation))
	}
	return buffer
}

// readSuppressed is the inverse of appendSuppressed for a record with the given flags.
func readSuppressed(reader *wire.Reader, flags byte) (generations []uint32) {
	if rest := reader.Remaining(); flags&flagSuppressed == 0 || len(rest) == 0 || rest[0] != 0 {
		return nil
	}
	reader.ReadUint8()
	for range reader.ReadCount() {
		generations = append(generations, uint32(reader.ReadUvarint()))
	}
	return generations
}

// RestoreSuppressed adds a step for a resolution that shows the suppressed row. Like Restore, it repeats every value as a
// pending version, so that a conflict holds them if a concurrent resolution deletes the row.
func (d *Draft) RestoreSuppressed() {
	if slices.ContainsFunc(d.row.Versions, func(version Version) bool {
		return version.isDrafted() && isColumn(version.Column) && version.Generation == d.generation
	}) {
		return
	}
	d.beginStep()
	if live := d.row.findLiveVersion(); live != nil && d.row.HasPreviousKey() {
		d.promoteVersion(*live) // the revert of the key update cannot return the row to its previous key, and must keep this one
	}
	for _, column := range d.table.Columns {
		d.writeValues(column, slices.Clone(selectGeneration(d.row.GetRegister(column.ID), d.generation)), commit.Pending)
	}
	d.alignGroupWrites()
}

// DeleteIntoConflict adds a step that deletes the shown row and supersedes nothing, so a delete conflict holds its values.
func (d *Draft) DeleteIntoConflict() {
	d.beginStep()
	d.rewrite(d.NewDeletion(d.row.BirthKey), commit.Derived)
}

// MayAffectSuppression reports whether a change to or from the record's presence can suppress a row, or end that.
func (r *Record) MayAffectSuppression(table *schema.Table) bool {
	for index := range r.GetPresence() {
		if version := &r.Versions[index]; version.Kind != commit.KindWrite || version.hasMoveData() {
			return true
		}
	}
	return len(r.ListSuppressed()) > 0 || table.Drop != nil
}

// GetSuppressionFingerprint changes with all that the record contributes to the suppression of rows. Besides the presence, that is
// whether moves compete, because an edit can reveal a deleted row that has such a conflict.
func (r *Record) GetSuppressionFingerprint() uint64 {
	fingerprint := (&Record{Versions: r.GetPresence()}).GetFingerprint()
	if r.HasCompetingMoves() && r.hasRowWithCompetingMoves() {
		return ^fingerprint
	}
	return fingerprint
}
