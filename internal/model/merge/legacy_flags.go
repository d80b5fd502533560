package merge

import (
	"slices"

	"meshdb/internal/model/commit"
)

// Formats 2 and 3 also set commit.Annotation.IsComputed where no value can be computed. This file reads those meanings.

// isRespelling reports whether v is the presence that an update of the spelling wrote. IsComputed tells it from an insert.
// A repeat must clear that flag, which marks a pending presence as an acceptance.
func (v *Version) isRespelling() bool {
	return v.IsComputed && v.Column == commit.PresenceColumn && v.Priority == commit.Direct && v.Kind == commit.KindWrite
}

// isMergedAffirmation reports whether v is an affirmation that a merge delivered.
func (v *Version) isMergedAffirmation() bool {
	return v.IsComputed && v.Column == commit.PresenceColumn && v.Priority == commit.Pending && !v.IsDeletion()
}

// isRestoredGreatest reports whether v, of a column that merges by maximum, has a mark of greatestSubject or the flag that stood for it.
// A revert gives clock marks to a value that is computed indeed, since its column can get that policy later.
func (v *Version) isRestoredGreatest() bool {
	return v.IsComputed && !v.hasClockMarks() || slices.Contains(v.getMarks(), commit.Mark{Subject: greatestSubject})
}
