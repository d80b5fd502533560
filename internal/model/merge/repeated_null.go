package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// firstWriterSubject marks a NULL reference that a key update or a write of its group wrote. Its four marks hold the dot of the commit that
// first wrote the NULL, high halves first, or zero for the version's own. A column's version has no other use for departureSubject.
const firstWriterSubject = departureSubject

// markRepeatedNull adds the marks of firstWriterSubject to write, which takes the place of shown, the version of column in source.
// A reference that has been NULL since its row's insertion gets none.
func (b *writeBuilder) markRepeatedNull(write *commit.Write, source *Row, column *schema.Column, shown *Version) {
	if !write.Value.IsNull() || !slices.ContainsFunc(b.table.ForeignKeys, func(key *schema.ForeignKey) bool {
		return slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], b.table.GetPosition(column.ID))
	}) {
		return
	}
	var writer causal.Dot
	marks := ReferenceMarks(write.Marks.GetList())
	if shown.Value.IsNull() {
		if writer = shown.GetFirstNullWriter(); writer.IsZero() {
			if writer = shown.GetOrigin(); source.HasPresenceFrom(writer) {
				return
			}
		}
		// The marks of one among concurrent writers cannot tell that all of them were deletions.
		if shown.isOwnWrite() && len(source.GetRegister(column.ID)) == 1 {
			marks = append(marks, shown.getMarks().SelectSubject(detachmentSubject)...)
		}
	}
	for _, half := range []uint64{uint64(writer.Epoch) >> 32, uint64(writer.Epoch), writer.Sequence >> 32, writer.Sequence} {
		marks = append(marks, commit.Mark{Subject: firstWriterSubject, Identity: uint32(half)})
	}
	write.Marks = commit.NewMarks(marks)
}

// GetFirstNullWriter returns the commit that the marks of firstWriterSubject name, or zero if v has none.
func (v *Version) GetFirstNullWriter() causal.Dot {
	halves := v.getMarks().SelectSubject(firstWriterSubject)
	if len(halves) != 4 || !v.Value.IsNull() {
		return causal.Dot{}
	}
	joinHalves := func(index int) uint64 { return uint64(halves[index].Identity)<<32 | uint64(halves[index+1].Identity) }
	if writer := (causal.Dot{Epoch: causal.Epoch(joinHalves(0)), Sequence: joinHalves(2)}); !writer.IsZero() {
		return writer
	}
	return v.GetOrigin()
}

// HasPresenceFrom reports whether a version of the row's presence has the given origin.
func (r *Row) HasPresenceFrom(origin causal.Dot) bool {
	return slices.ContainsFunc(r.GetPresence(), func(presence Version) bool { return presence.GetOrigin() == origin })
}
