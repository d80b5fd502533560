package merge

import (
	"bytes"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// The spelling of a collated primary key is in the row's presence. Concurrent spellings are an update conflict of the key column.

// holdsSpelling reports whether presence is a write of the shown row's key: an effective live version, or a losing one
// that a later write has kept.
func (r *Row) holdsSpelling(presence *Version) bool {
	return presence.isKeyWrite() && presence.Generation == r.GetGeneration() && !r.isSeparatedInsert(presence) &&
		bytes.Equal(legacymove.ReadRecord(presence.Value), legacymove.ReadRecord(r.Versions[0].Value))
}

// isKeyWrite reports whether v is a live presence version that is effective, or repeats one that was.
func (v *Version) isKeyWrite() bool {
	return !isColumn(v.Column) && !v.IsDeletion() && (v.Priority != commit.Pending || !v.Origin.IsZero() && !v.IsAffirmation())
}

func (r *Row) holdsLosingKeyWrite(version *Version) bool {
	return version.Priority == commit.Pending && r.holdsSpelling(version)
}

func getSpelling(presence value.Value) []byte {
	if len(presence) == 0 || presence[0] != value.TagBytes {
		return nil
	}
	return decodePresence(presence).spelling
}

// listSpellings returns a version of column for each presence version that spells it, highest first.
func (r *Row) listSpellings(table *schema.Table, column *schema.Column) (spellings []Version) {
	for _, version := range r.GetPresence() {
		if spelled := findSpelledValue(table, column, version.Value); spelled != nil && r.holdsSpelling(&version) {
			version.Column, version.Value, version.IsComputed = column.ID, spelled, false
			spellings = append(spellings, version)
		}
	}
	return spellings
}

// findSpelledValue returns the value of column in a presence value, or nil.
func findSpelledValue(table *schema.Table, column *schema.Column, presence value.Value) value.Value {
	_, spelling := splitPresence(presence)
	for _, position := range table.Primary.Positions {
		if table.Columns[position].Type.HasReversibleKey() {
			continue
		}
		length := value.GetLength(spelling)
		if length <= 0 {
			break
		} else if table.Columns[position] == column {
			return spelling[:length]
		}
		spelling = spelling[length:]
	}
	return nil
}
