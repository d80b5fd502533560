package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// PreviousRow is a row that was deleted or replaced, and whose key another row has taken.
type PreviousRow struct {
	// Row has the presence and the last shown version of each column, unless that is collected.
	Row
	// Deletions is as in Tombstone.
	Deletions []causal.Dot
}

// ListPreviousRows returns the previous rows of key whose records are retained, except those that moved to another key or
// have returned. isRecorded has each commit that can have removed a previous row, and is false if its record is missing.
func (t *Timeline) ListPreviousRows(table *schema.Table, key []byte) (rows []*PreviousRow, isRecorded map[causal.Dot]bool) {
	latest := t.row.GetGeneration()
	if t.row.IsDeleted() {
		latest = t.GetTombstone(table).generation
	}
	if latest == 0 {
		return nil, nil
	}
	presenceByDot, lastGenerations := map[causal.Dot]Version{}, map[uint32]uint32{} // the second by identity
	isRecorded = map[causal.Dot]bool{}
	for _, version := range (&Row{Versions: t.listVersions()}).GetPresence() {
		if version.Priority == commit.Pending {
			continue
		}
		if presenceByDot[version.Dot] = version; !version.IsDeletion() {
			identity := (&Row{Versions: []Version{version}}).GetIdentity(key)
			lastGenerations[identity] = max(lastGenerations[identity], version.Generation)
		}
		if count := (&Row{Versions: []Version{version}}).countRemovedRows(); count > 0 && count <= latest && version.GetOwnMove() == nil {
			isRecorded[version.Dot] = false
		}
	}
	// A deletion is undone if the commit that superseded it did not write the presence of a deleted or later row.
	isUndone := map[causal.Dot]bool{}
	for _, record := range t.records {
		written, hasPresence := presenceByDot[record.By.Dot]
		for _, version := range record.Versions {
			if deletion := presenceByDot[version.Dot]; !isColumn(version.Column) && deletion.Value != nil && deletion.IsDeletion() && !record.isLocal() &&
				(!hasPresence || !written.IsDeletion() && written.Generation == deletion.Generation) {
				isUndone[version.Dot] = true
			}
		}
	}
	byGeneration, isSkipped := map[uint32]*PreviousRow{}, map[*PreviousRow]bool{}
	for index := range t.records {
		record := &t.records[index]
		removal, hasPresence := presenceByDot[record.By.Dot]
		if !hasPresence || record.isLocal() || isUndone[removal.Dot] {
			continue
		}
		versions, isComplete := t.appendCompleted(nil, record)
		if _, mayRemove := isRecorded[removal.Dot]; mayRemove {
			isRecorded[removal.Dot] = isComplete
		}
		sortVersions(versions)
		versions = t.replaceByLastValues(versions, removal.Dot)
		removed := Row{Versions: versions}
		generation := removed.GetGeneration()
		if !removed.IsShown() || generation >= latest || !removal.IsDeletion() && removal.Generation <= generation {
			continue
		}
		row := byGeneration[generation]
		if row == nil {
			row = new(PreviousRow)
			byGeneration[generation], rows = row, append(rows, row)
		}
		row.Versions, row.Deletions = append(row.Versions, versions...), append(row.Deletions, removal.Dot, removal.GetOrigin())
		isSkipped[row] = isSkipped[row] || getMoveRecord(removal.Value).getDestination(generation) != nil || lastGenerations[removed.GetIdentity(key)] > generation
	}
	rows = slices.DeleteFunc(rows, func(row *PreviousRow) bool { return isSkipped[row] })
	for _, row := range rows {
		sortVersions(row.Versions)
		shown := slices.Clone(row.Versions[:1])
		for _, column := range table.Columns {
			if version := row.FindShown(table, column); version != nil {
				shown = append(shown, *version)
			}
		}
		sortVersions(shown)
		row.Versions = shown
	}
	return rows, isRecorded
}

// HasRecord reports whether the row has the record of what the commit by superseded.
func (t *Timeline) HasRecord(by causal.Dot) bool {
	record := t.findRecord(by)
	return record != nil && !record.isLocal()
}

// ProposeValues adds a step that holds values, the versions of a row that cannot be shown, in conflicts. A version without a
// stamp belongs to the latest row with the key. If that is deleted, it has a delete conflict afterwards.
func (d *Draft) ProposeValues(values []Version) {
	d.beginStep()
	for _, version := range values {
		isHeld := func(held Version) bool { return bytes.Equal(held.appendContent(nil), version.appendContent(nil)) }
		if d.table.GetPosition(version.Column) >= 0 && !slices.ContainsFunc(d.row.GetRegister(version.Column), isHeld) {
			d.rewrite(version, commit.Pending)
		}
	}
	if d.row.IsDeleted() && !d.row.hasDeleteConflict(d.table) {
		d.writePresence(d.row.Versions[0].Value, false, commit.Pending)
	}
}
