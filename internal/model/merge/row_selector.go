package merge

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
)

// RowSelector is Record.SelectRow for many rows of one record, which must not change meanwhile. A record has a row for each insert of
// its key, and SelectRow reads the versions of all.
type RowSelector struct {
	record           *Record
	legacyGeneration uint32
	generations      []uint32
	// candidates is parallel to generations; see selectRowFrom.
	candidates [][]Version
}

// NewRowSelector groups the versions of record in one pass.
func NewRowSelector(record *Record) *RowSelector {
	s := &RowSelector{record: record, legacyGeneration: record.getLegacyGeneration(), generations: record.ListGenerations()}
	s.candidates = make([][]Version, len(s.generations))
	for index := range record.Versions {
		version := &record.Versions[index]
		first, last := version.Generation, version.Generation
		if version.Generation <= s.legacyGeneration { // it can be of the legacy row, or hide the earlier ones
			first, last = 0, s.legacyGeneration
		}
		if version.Column == commit.PresenceColumn && version.GetRangeEnd() > last {
			last = version.GetRangeEnd() - 1
		}
		for group, _ := slices.BinarySearch(s.generations, first); group < len(s.generations) && s.generations[group] <= last; group++ {
			s.candidates[group] = append(s.candidates[group], *version)
		}
	}
	return s
}

// SelectRow is Record.SelectRow, for a record of several rows.
func (s *RowSelector) SelectRow(generation uint32) *Row {
	index, isFound := slices.BinarySearch(s.generations, generation)
	if !isFound {
		return s.record.SelectRow(generation)
	}
	return s.record.selectRowFrom(s.candidates[index], generation, s.legacyGeneration)
}

// HashContent returns a hash of all that a selected row holds, except for its record's history.
func (r *Row) HashContent() uint64 {
	encoded := AppendVerdicts(nil, r.Verdicts)
	if r.IsSuppressed {
		encoded = append(encoded, 1)
	}
	var stamps stampDictionary
	for _, versions := range [][]Version{r.Versions, r.Strays} {
		for index := range versions {
			encoded = stamps.appendVersion(encoded, &versions[index], false)
		}
		encoded = append(encoded, 0)
	}
	return xxhash.Sum64(encoded)
}
