package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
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
	return presence.isKeyWrite() && presence.Generation == r.GetGeneration() &&
		bytes.Equal(getMoveRecord(presence.Value), getMoveRecord(r.Versions[0].Value))
}

// isKeyWrite reports whether v is a live presence version that is effective, or repeats one that was.
func (v *Version) isKeyWrite() bool {
	return !isColumn(v.Column) && !v.IsDeletion() && (v.Priority != commit.Pending || !v.Origin.IsZero() && !v.IsAffirmation())
}

func (r *Row) holdsLosingKeyWrite(version *Version) bool {
	return version.Priority == commit.Pending && r.holdsSpelling(version)
}

// hasSpellingOf reports whether a write of the shown row's key has the spelling of presence.
func (r *Row) hasSpellingOf(presence *Version) bool {
	return slices.ContainsFunc(r.GetPresence(), func(held Version) bool {
		return r.holdsSpelling(&held) && bytes.Equal(getSpelling(held.Value), getSpelling(presence.Value))
	})
}

func getSpelling(presence value.Value) []byte {
	_, spelling := splitPresence(presence)
	return spelling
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

// moveLosingSpellings follows the write of the presence under a new key, whose values are after. It takes along the conflicts of
// the key columns that the update leaves as they were shown.
func (b *writeBuilder) moveLosingSpellings(after []value.Value) {
	written := [][]byte{encodeSpelling(b.table, after)}
	for _, version := range b.Source.GetPresence() {
		if !b.Source.holdsSpelling(&version) {
			continue
		}
		values := slices.Clone(after)
		for _, position := range b.table.Primary.Positions {
			column := b.table.Columns[position]
			if shown := findSpelledValue(b.table, column, b.Source.Versions[0].Value); shown != nil && HaveSameValue(column, shown, after[position]) {
				values[position] = normalize(column, findSpelledValue(b.table, column, version.Value))
			}
		}
		if spelling := encodeSpelling(b.table, values); !slices.ContainsFunc(written, func(other []byte) bool { return bytes.Equal(other, spelling) }) {
			written, version.Value = append(written, spelling), joinPresence(b.move, false, spelling)
			b.repeatVersion(&version, version.GetOrigin()).Priority = commit.Pending
		}
	}
}

// addLosingKeyWrite writes presence, a write of the shown row's key, again below the shown one.
func (d *Draft) addLosingKeyWrite(presence Version) {
	presence.Value = replaceMoveRecord(presence.Value, getMoveRecord(d.row.Versions[0].Value))
	presence.Origin, presence.Generation, presence.IsComputed = presence.GetOrigin(), d.generation, false
	presence.Marks = commit.NewMarks(slices.DeleteFunc(slices.Clone(presence.getMarks()), isReferenceMark))
	priority := commit.Pending
	if d.stamp.Kind == commit.KindResolution {
		priority, presence.Marks = commit.Direct, commit.NewMarks(nil) // its pending version would be an affirmation
	}
	d.rewrite(presence, priority)
}

// keepSpellings follows a step that replaced previous, the presence of the row with the given generation, without deciding its spelling.
func (d *Draft) keepSpellings(previous []Version, generation uint32) {
	for _, version := range previous {
		if version.Generation == generation && version.isKeyWrite() && !d.row.hasSpellingOf(&version) {
			d.addLosingKeyWrite(version)
		}
	}
}

// chooseRestoredSpelling returns presence with the spelling of a write of the key that survived the deletion of the row with the
// given generation if showsEdits is true, and else with that of the deletion.
func (r *Row) chooseRestoredSpelling(presence value.Value, generation uint32, showsEdits bool) value.Value {
	for _, version := range r.GetPresence() {
		if version.Generation == generation && (showsEdits && version.isKeyWrite() || !showsEdits && version.isEffectiveDeletion()) {
			return joinPresence(getMoveRecord(presence), false, getSpelling(version.Value))
		}
	}
	return presence
}

// SelectNamingPresence returns a row with only the presence version whose spelling the row shows, or would show after a restore.
func (r *Row) SelectNamingPresence() *Row {
	presence := selectGeneration(r.GetPresence(), r.GetGeneration())
	index := max(0, slices.IndexFunc(presence, func(version Version) bool { return version.isKeyWrite() }))
	return &Row{Versions: presence[index:min(index+1, len(presence))]}
}

// revertLosingKeyWrites undoes what target, which wrote no effective presence, changed in the losing writes of the shown row's key.
func (d *Draft) revertLosingKeyWrites(target *Effect) {
	written := target.Written.GetPresence()
	if !d.row.IsShown() || len(written) == 0 || written[0].Priority != commit.Pending {
		return
	}
	shown := Row{Versions: []Version{d.row.Versions[0]}}
	d.supersede(func(version *Version) bool {
		return shown.holdsLosingKeyWrite(version) && slices.ContainsFunc(written, func(own Version) bool {
			return own.isKeyWrite() && own.Origin == version.Origin
		})
	})
	for _, version := range target.Superseded.GetPresence() {
		if version.isKeyWrite() && version.Generation == d.adoptedGeneration && !target.Superseded.HasCompetingMoves() && d.row.lacksKeyWrite(&version) {
			d.addLosingKeyWrite(version)
		}
	}
}

// lacksKeyWrite reports whether presence, a write of the shown row's key, would open a conflict that the row does not hold.
func (r *Row) lacksKeyWrite(presence *Version) bool {
	return !r.hasSpellingOf(presence) || r.lacksEqualArrival(presence)
}
