package merge

import (
	"bytes"
	"math"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// This file holds the rules for the presence that a primary key update writes under the new key.

// sourceSubject is the subject of the mark that holds the default identity of a row under its previous key. It is no
// reference mark.
const sourceSubject = math.MaxUint32

// getSource returns the identity in the source mark of v, or zero.
func (v *Version) getSource() uint32 {
	for _, mark := range v.Marks.GetList() {
		if mark.Subject == sourceSubject {
			return mark.Identity
		}
	}
	return 0
}

// completeArrival follows the write of the presence. It marks that with the source, and takes along the row's pending
// deletions, whose conflict SQL does not show.
func (b *writeBuilder) completeArrival(spelling []byte) {
	source := commit.Mark{Subject: sourceSubject, Identity: GetDefaultIdentity(b.SourceKey, b.Source.GetGeneration())}
	b.operation.Writes[len(b.operation.Writes)-1].Marks = commit.NewMarks([]commit.Mark{source})
	for _, version := range selectGeneration(b.Source.GetPresence(), b.Source.GetGeneration()) {
		if version.IsDeletion() && bytes.Equal(getMoveRecord(version.Value), b.Source.chooseMoveRecord()) {
			version.Value = joinPresence(b.move, true, spelling)
			b.repeatVersion(&version, version.GetOrigin()).Priority = commit.Pending
		}
	}
}

// HasEqualArrivals reports whether concurrent updates gave the key to different rows, of which no update conflict tells.
func (r *Row) HasEqualArrivals(table *schema.Table) bool {
	var sources []uint32
	for _, version := range selectGeneration(r.GetPresence(), r.GetGeneration()) {
		if source := version.getSource(); source != 0 && version.Priority != commit.Pending && !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	return len(sources) > 1 && len(r.appendUpdateConflicts(nil, table)) == 0 &&
		!slices.ContainsFunc(r.Versions, func(version Version) bool { return isColumn(version.Column) && version.Kind == commit.KindResolution })
}
