package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// HasUndone reports whether a version of column, which has a merge policy, records that it undoes the write of origin.
func (r *Record) HasUndone(column commit.ColumnID, origin causal.Dot) bool {
	undone := Version{Stamp: Stamp{Dot: origin}}
	return slices.ContainsFunc(r.GetRegister(column), func(version Version) bool { return version.namesOrigin(undoneSubject, &undone) })
}
