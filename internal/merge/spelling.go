package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// The spelling of a collated primary key is in the row's presence. Concurrent spellings are an update conflict of the key column.

// isRespelling reports whether v is the presence that an update of the spelling wrote. IsComputed tells it from an insert.
// A repeat must clear that flag, which marks a pending presence as an acceptance.
func (v *Version) isRespelling() bool {
	return v.IsComputed && v.Column == commit.PresenceColumn && v.Priority == commit.Direct && v.Kind == commit.KindWrite
}

// holdsSpelling reports whether presence is a write of the shown row's key: an effective live version, or a losing one
// that a later write has kept.
func (r *Row) holdsSpelling(presence *Version) bool {
	return !presence.IsDeletion() && presence.Generation == r.GetGeneration() &&
		bytes.Equal(getMoveRecord(presence.Value), getMoveRecord(r.Versions[0].Value)) &&
		(presence.Priority != commit.Pending || !presence.Origin.IsZero() && !presence.IsAffirmation())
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

// keepLosingSpellings applies to an update of the spelling from shown to written. Any third one stays in its conflict.
func (b *writeBuilder) keepLosingSpellings(shown, written []byte) {
	for _, version := range b.row.GetPresence() {
		if _, spelling := splitPresence(version.Value); b.row.holdsSpelling(&version) && !bytes.Equal(spelling, shown) && !bytes.Equal(spelling, written) {
			b.repeatVersion(&version, version.GetOrigin()).Priority = commit.Pending
		}
	}
}

// chooseSpelling adds a step that resolves the conflicts of the key for the presence version id.
func (d *Draft) chooseSpelling(id commit.VersionID) {
	d.beginStep()
	presence := d.stored.GetPresence()
	d.supersede(func(version *Version) bool { return !isColumn(version.Column) && d.stored.holdsSpelling(version) })
	d.writePresence(presence[findWrite(presence, id)].Value, false, commit.Direct)
	d.rewriteExcused()
}

// reopenSpellingConflict writes again the losing spellings that target superseded, if the step has put back the shown one.
func (d *Draft) reopenSpellingConflict(target *Effect) {
	for _, version := range target.Superseded.GetPresence() {
		isHeld := func(held Version) bool { return d.row.holdsSpelling(&held) && bytes.Equal(held.Value, version.Value) }
		if d.row.IsShown() && d.row.Versions[0].isDrafted() && target.Superseded.holdsSpelling(&version) && d.row.holdsSpelling(&version) &&
			!slices.ContainsFunc(d.row.GetPresence(), isHeld) {
			d.rewrite(version, commit.Pending)
		}
	}
}
