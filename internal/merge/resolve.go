package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// Choose adds a step that resolves the update conflict of column, and of the other columns of its group,
// for the write with the given ID. A column that has no version of that write keeps what it shows.
func (d *Draft) Choose(column *schema.Column, id commit.VersionID) {
	d.beginStep()
	for _, member := range d.table.Columns {
		if member != column && (column.Group == "" || member.Group != column.Group || !member.IsStored) {
			continue
		}
		register := d.row.GetRegister(member.ID)
		chosen := member.Fill
		if len(register) > 0 {
			chosen = register[max(0, slices.IndexFunc(register, func(version Version) bool { return version.GetID() == id }))].Value
		}
		d.supersedeRegister(member.ID)
		d.write(member.ID, commit.Direct, chosen)
	}
}

// Delete adds a step that deletes the row, shown or not, with all of its competing versions.
func (d *Draft) Delete() {
	d.beginStep()
	presence := d.row.GetPresence()[0].Value
	d.row.Versions = d.row.Versions[:0]
	d.writePresence(presence, true, commit.Direct)
}

// KeepRow adds a step that discards the pending deletions of the row, which is shown.
func (d *Draft) KeepRow() {
	d.beginStep()
	d.makeLive()
}

func (d *Draft) makeLive() {
	presence := d.row.GetPresence()[0].Value
	d.supersedeRegister(commit.PresenceColumn)
	d.writePresence(presence, false, commit.Direct)
}

// Restore adds a step that shows a deleted row again, with the edits that survived its deletion. It returns
// ErrContentCollected, and changes nothing, if a column has neither such an edit nor a retained value.
//
// Every column is written, so that the outcome is whole even if a concurrent resolution discards the edits.
// For that reason each surviving edit is repeated as a pending version. The deleted value competes with
// an edit only if the edit did not replace it.
func (d *Draft) Restore(tombstone *Tombstone) error {
	if !tombstone.IsComplete && slices.ContainsFunc(d.table.Columns, func(column *schema.Column) bool {
		return column.IsStored && len(d.row.GetRegister(column.ID))+len(tombstone.Last.GetRegister(column.ID)) == 0
	}) {
		return ErrContentCollected
	}
	d.beginStep()
	d.makeLive()
	for _, column := range d.table.Columns {
		values, last := slices.Clone(d.row.GetRegister(column.ID)), tombstone.Last.GetRegister(column.ID)
		priority := commit.Pending
		if len(last) > 0 && (len(values) == 0 || !tombstone.overwritten[last[0].GetReference()]) {
			if priority = d.getRestorePriority(column.ID); priority == commit.Pending {
				values = append(values, last[0])
			} else {
				values = slices.Insert(values, 0, last[0])
			}
		}
		d.writeValues(column, values, priority)
	}
	d.carryDroppedValues(&tombstone.Last)
	return nil
}

// Write adds a step that changes the row as SQL would; see BuildWrite.
func (d *Draft) Write(before, after []value.Value) {
	d.beginStep()
	var operation commit.Operation
	BuildWrite(&operation, d.table, &d.row, before, after)
	d.row.Apply(&operation, d.stamp)
}

// Affirm adds a step that changes nothing that the row shows, and conflicts with a concurrent deletion of it.
// It does nothing if the row is not shown.
func (d *Draft) Affirm() {
	if !d.row.IsShown() || slices.ContainsFunc(d.row.GetPresence(), func(version Version) bool { return version.isDrafted() && !version.IsDeletion() }) {
		return
	}
	d.beginStep()
	presence := d.row.GetPresence()[0].Value
	d.supersede(func(version *Version) bool {
		return version.Column == commit.PresenceColumn && version.Priority == commit.Pending && version.Kind == commit.KindResolution &&
			bytes.Equal(version.Value, presence)
	})
	d.writePresence(presence, false, commit.Pending)
}
