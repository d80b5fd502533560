package merge

import (
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// missingParentIdentity is that of no row. It marks a reference whose author saw no row with its value.
const missingParentIdentity = math.MaxUint32 - 1

// MarkMissingParent returns the marks of reference, the encoded value of key's columns, if it is written without a parent. It still
// means the row that it would mean without marks.
func MarkMissingParent(key *schema.ForeignKey, reference []byte) ReferenceMarks {
	return MarkParents(key, reference, append(ReferenceMarks(nil).ListMeantIdentities(key, reference), missingParentIdentity))
}

// HasMissingParentMark reports whether m includes a result of MarkMissingParent.
func (m ReferenceMarks) HasMissingParentMark() bool {
	return slices.ContainsFunc(m, func(mark commit.Mark) bool { return mark.Identity == missingParentIdentity })
}

// RejectParents makes the row, which has reference in the columns of key, a child of no row.
func (d *Draft) RejectParents(key *schema.ForeignKey, reference []byte) {
	d.AcceptParents(key, reference, []uint32{noIdentity}, nil)
}
