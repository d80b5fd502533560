package merge

import "meshdb/internal/model/commit"

// MarkSalvaged applies to write, which has no origin, before a repair gives it that of its lost commit. The rules for sums and computed values
// must still tell it from a copy, so it gets a mark if one of those can read it. An open deletion gets flagSalvaged.
func MarkSalvaged(write *commit.Write) {
	version := Version{Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}
	if write.Column == commit.PresenceColumn && version.GetRangeEnd() == OpenRangeEnd {
		write.Value = version.WithFlag(flagSalvaged, true).Value
	} else if isColumn(write.Column) && (write.IsComputed || write.Column.IsTermRegister() || version.hasSubject(seenTermsSubject)) {
		write.Marks = commit.NewMarks(version.getMarks().ReplaceSubject(salvagedSubject, commit.Mark{Subject: salvagedSubject}))
	}
}

// isFirstWrite reports whether the commit of v, or the one that a repair has made again as that, was the first to write its value.
func (v *Version) isFirstWrite() bool { return v.Origin.IsZero() || v.hasSubject(salvagedSubject) }

// getCopyMarks returns the marks of v that a copy of it has too.
func (v *Version) getCopyMarks() commit.Marks {
	if !v.hasSubject(salvagedSubject) {
		return v.Marks
	}
	return commit.NewMarks(v.getMarks().ReplaceSubject(salvagedSubject))
}
