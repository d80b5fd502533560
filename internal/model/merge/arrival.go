package merge

import (
	"bytes"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// This file holds the rules for the presence that a primary key update writes under the new key. Its marks are no reference
// marks: one holds a hash of the row's values, and the others the row's default identities under its last keys and its first.
const (
	detachmentSubject = math.MaxUint32 - 7 // see MarkDetachment
	// returnSubject marks a presence by which a revert gave a row another generation. It holds an earlier one of the row, plus one.
	returnSubject = math.MaxUint32 - 6
	// removalSubject marks a presence that follows the SQL deletion or replacement of a row that had moved. It holds that row's last
	// mark of sourceSubject.
	removalSubject = math.MaxUint32 - 5
	// firstGenerationSubject holds the lowest generation under which the row has held its key; see earlier_removal.go.
	firstGenerationSubject = math.MaxUint32 - 4
	copySubject            = math.MaxUint32 - 3 // see CopyRole
	// departureSubject marks a presence whose moveRecord is about a row that had moved before. It holds the row's last
	// mark of sourceSubject plus its generation.
	departureSubject = math.MaxUint32 - 2
	contentSubject   = math.MaxUint32 - 1
	sourceSubject    = math.MaxUint32
	maxSourceCount   = 4
)

func isReferenceMark(mark commit.Mark) bool { return mark.Subject < detachmentSubject }

// completeArrival follows the write of the presence for the values after. It marks that, and takes along the row's pending
// deletions, whose conflict SQL does not show.
func (b *writeBuilder) completeArrival(after []value.Value) {
	marks := b.Source.listSources().addSource(b.SourceKey, b.Source.GetGeneration())
	marks = marks.setFirstGeneration(max(b.firstGeneration, marks.findFirstGeneration(b.Key, b.generation)))
	marks = append(marks, commit.Mark{Subject: contentSubject, Identity: hashNonzero(slices.Concat(after...))})
	b.operation.Writes[len(b.operation.Writes)-1].Marks = commit.NewMarks(slices.Concat(b.departure, b.removal, marks))
	b.moveLosingSpellings(after)
	b.moveEqualArrivals(after, marks[len(marks)-1])
	for _, version := range selectGeneration(b.Source.GetPresence(), b.Source.GetGeneration()) {
		if version.IsDeletion() && bytes.Equal(getMoveRecord(version.Value), b.Source.chooseMoveRecord()) {
			version.Value = joinPresence(b.move, true, encodeSpelling(b.table, after))
			b.repeatVersion(&version, version.GetOrigin()).Priority = commit.Pending
		}
	}
}

// addSource returns m, the marks of a row's previous keys, after the row has left key, where it had the given generation.
func (m ReferenceMarks) addSource(key []byte, generation uint32) ReferenceMarks {
	marks := append(ReferenceMarks{{Subject: sourceSubject, Identity: GetDefaultIdentity(key, generation)}}, m...)
	if len(marks) > maxSourceCount {
		marks = append(marks[:maxSourceCount], marks[len(marks)-1])
	}
	return marks
}

// markReturn returns the marks other than reference marks for the presence by which the revert of e brings back the row that e removed,
// under the given generation. They name the row's earlier generation, and the key from which it returns.
func (e *Effect) markReturn(generation uint32) ReferenceMarks {
	presence := &e.Superseded.Versions[0]
	sources, returns := presence.getMarks().SelectSubject(sourceSubject), presence.getMarks().SelectSubject(returnSubject)
	if generation != presence.Generation {
		sources = sources.addSource(e.key, presence.Generation)
		returns = append(ReferenceMarks{{Subject: returnSubject, Identity: presence.Generation + 1}}, returns[:min(len(returns), maxSourceCount-1)]...)
	}
	if destination := e.Written.Versions[0].GetOwnMove(); destination != nil {
		sources = sources.addSource(destination, e.NewGeneration)
	}
	return presence.getMarks().SelectKeyUpdates().ReplaceSubject(sourceSubject, sources...).ReplaceSubject(returnSubject, returns...)
}

// listSources returns the marks of the row's previous keys, latest first.
func (r *Row) listSources() ReferenceMarks {
	if arrivals := r.listArrivals(); len(arrivals) == 1 {
		return arrivals[0].getMarks().SelectSubject(sourceSubject)
	}
	return nil
}

// HasSource reports whether the row has had the default identity under one of the previous keys that its marks record.
func (r *Row) HasSource(identity uint32) bool {
	return slices.Contains(r.listSources(), commit.Mark{Subject: sourceSubject, Identity: identity})
}

// markDeparture returns the marks of departureSubject for a primary key update of the row.
func (r *Row) markDeparture() ReferenceMarks {
	if sources := r.listSources(); len(sources) > 0 {
		return ReferenceMarks{{Subject: departureSubject, Identity: sources[len(sources)-1].Identity + r.GetGeneration()}}
	}
	return nil
}

// getFirstSource returns the identity under its first key of the row that has v as its presence, or zero if it has not moved.
func (v *Version) getFirstSource() uint32 {
	if sources := v.getMarks().SelectSubject(sourceSubject); len(sources) > 0 {
		return sources[len(sources)-1].Identity
	}
	return 0
}

// markRemoval returns the marks of removalSubject for a SQL write that removes the row or follows its removal.
func (r *Row) markRemoval() ReferenceMarks {
	if arrivals := r.listArrivals(); len(arrivals) == 0 {
		return nil
	} else if first := arrivals[0].getFirstSource(); first != 0 {
		return ReferenceMarks{{Subject: removalSubject, Identity: first}}
	}
	return r.Versions[0].getMarks().SelectSubject(removalSubject)
}

// getDepartureMarks returns the marks of departureSubject that the presence has for record.
func (r *Row) getDepartureMarks(record moveRecord) (marks ReferenceMarks) {
	for _, version := range r.GetPresence() {
		if record != nil && len(marks) == 0 && bytes.Equal(getMoveRecord(version.Value), record) {
			marks = version.getMarks().SelectSubject(departureSubject)
		}
	}
	return marks
}

// listArrivals returns the effective presence versions of the latest row with the key.
func (r *Row) listArrivals() []Version {
	return slices.DeleteFunc(slices.Clone(selectGeneration(r.GetPresence(), r.GetGeneration())), func(version Version) bool {
		return version.Priority == commit.Pending
	})
}

func (v *Version) sharesMark(other *Version, subject uint32) bool {
	return slices.ContainsFunc(v.getMarks(), func(mark commit.Mark) bool { return mark.Subject == subject && slices.Contains(other.getMarks(), mark) })
}

// isEqualArrival reports whether v and other gave their key to different rows with equal values.
func (v *Version) isEqualArrival(other *Version) bool {
	return v.sharesMark(other, contentSubject) && !v.sharesMark(other, sourceSubject)
}

// listKeyWrites returns listArrivals and the losing writes of the key.
func (r *Row) listKeyWrites() []Version {
	return slices.DeleteFunc(slices.Clone(selectGeneration(r.GetPresence(), r.GetGeneration())), func(version Version) bool {
		return version.Priority == commit.Pending && !r.holdsSpelling(&version)
	})
}

// HasEqualArrivals reports whether concurrent updates gave the key to different rows with equal values, of which no update
// conflict tells.
func (r *Row) HasEqualArrivals() bool {
	arrivals := r.listKeyWrites()
	return slices.ContainsFunc(arrivals, func(left Version) bool {
		return slices.ContainsFunc(arrivals, func(right Version) bool { return left.isEqualArrival(&right) })
	})
}

// lacksEqualArrival reports whether presence gave the key to another row with equal values, which r has no record of.
func (r *Row) lacksEqualArrival(presence *Version) bool {
	arrivals := r.listKeyWrites()
	return slices.ContainsFunc(arrivals, func(held Version) bool { return held.isEqualArrival(presence) }) &&
		!slices.ContainsFunc(arrivals, func(held Version) bool { return held.sharesMark(presence, sourceSubject) })
}

// moveEqualArrivals takes the conflict of Row.HasEqualArrivals along to the new key, whose presence has the mark content.
func (b *writeBuilder) moveEqualArrivals(after []value.Value, content commit.Mark) {
	arrivals := b.Source.listKeyWrites()
	for index, version := range arrivals {
		if slices.ContainsFunc(arrivals[:index], func(higher Version) bool { return higher.isEqualArrival(&version) }) {
			version.Value = joinPresence(b.move, false, encodeSpelling(b.table, after))
			write := b.repeatVersion(&version, version.GetOrigin())
			write.Priority, write.Marks = commit.Pending, commit.NewMarks(append(version.getMarks().SelectSubject(sourceSubject), content))
		}
	}
}
