package merge

import (
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// A foreign key names its parent by a key, which can pass to another row. The presence of such a row has a
// KeyGeneration, and a reference has the ParentGeneration that its author saw. A reference whose number is the lower
// one was meant for an earlier row, and is a foreign_key conflict.

// ReferenceMarks holds the numbers of one row for one of its indexes.
type ReferenceMarks struct{ KeyGeneration, ParentGeneration uint32 }

func hasReferenceMarks(versions []Version) bool {
	for index := range versions {
		if versions[index].KeyGeneration|versions[index].ParentGeneration != 0 {
			return true
		}
	}
	return false
}

// HasReferenceMarks reports whether GetReferenceMarks can be nonzero for any index.
func (r *Row) HasReferenceMarks() bool { return hasReferenceMarks(r.Versions) }

// GetPresenceMarks is GetReferenceMarks for the primary key.
func (r *Row) GetPresenceMarks() (marks ReferenceMarks) {
	for _, version := range selectGeneration(r.GetPresence(), r.GetGeneration()) {
		marks = ReferenceMarks{max(marks.KeyGeneration, version.KeyGeneration), max(marks.ParentGeneration, version.ParentGeneration)}
	}
	return marks
}

// GetReferenceMarks returns the marks of the row's presence, and of the versions that it shows in index.
func (r *Row) GetReferenceMarks(table *schema.Table, index *schema.Index) ReferenceMarks {
	marks := r.GetPresenceMarks()
	if index != table.Primary {
		marks.KeyGeneration = 0
	}
	for _, position := range index.Positions {
		if shown := r.FindShown(table, table.Columns[position]); shown != nil {
			marks.ParentGeneration = max(marks.ParentGeneration, shown.ParentGeneration)
		}
	}
	return marks
}

// Encode returns a shown row that has only the marks, or unmarked if they are zero.
func (m ReferenceMarks) Encode(unmarked []byte) []byte {
	if m == (ReferenceMarks{}) {
		return unmarked
	}
	annotation := commit.Annotation{KeyGeneration: m.KeyGeneration, ParentGeneration: m.ParentGeneration}
	return (&Row{Versions: []Version{{Value: presenceLive, Annotation: annotation}}}).Append(nil)
}

// HasMarksEncoding reports whether the presence of an encoded row, which can be empty, has reference marks.
func HasMarksEncoding(encoded []byte) bool { return len(encoded) > 0 && encoded[0]&flagHasMarks != 0 }

// DecodeReferenceMarks is GetPresenceMarks for an encoded row, which can be empty. The readers of the row's values
// report a malformed one.
func DecodeReferenceMarks(encoded []byte) ReferenceMarks {
	if !HasMarksEncoding(encoded) {
		return ReferenceMarks{}
	}
	var row Row
	_ = row.DecodeSeparated(encoded, func(*Version) error { return nil })
	return row.GetPresenceMarks()
}

// AcceptParent is Affirm, and also makes the row a child of the parent with the given KeyGeneration.
func (d *Draft) AcceptParent(keyGeneration uint32) {
	d.Affirm()
	if index := slices.IndexFunc(d.row.GetPresence(), func(version Version) bool { return version.isDrafted() }); index >= 0 {
		d.row.Versions[index].ParentGeneration = max(d.row.Versions[index].ParentGeneration, keyGeneration)
	}
}
