package history

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// An operation can change several rows of its record. This file divides its effect among them.

// listGenerations returns the generations of the rows of either record, in ascending order.
func listGenerations(left, right *merge.Record) []uint32 {
	generations := append(left.ListGenerations(), right.ListGenerations()...)
	slices.Sort(generations)
	return slices.Compact(generations)
}

// listChangedGenerations returns the rows that get an entry for written, the versions that an operation added to the record at birthKey.
// The entry of a row that takes the key stands for the deletions of the rows that had it.
func listChangedGenerations(birthKey []byte, written *merge.Record) []uint32 {
	generations := written.ListGenerations()
	if len(generations) < 2 || !slices.ContainsFunc(generations, func(generation uint32) bool {
		row := selectOwnVersions(written, generation)
		return isEffectivelyLive(row) && bytes.Equal(row.GetKey(birthKey), birthKey)
	}) {
		return generations
	}
	return slices.DeleteFunc(generations, func(generation uint32) bool {
		row := selectOwnVersions(written, generation)
		return row.IsDeleted() && bytes.Equal(row.GetKey(birthKey), birthKey)
	})
}

func isEffectivelyLive(row *merge.Row) bool {
	return row.IsShown() && row.Versions[0].Priority != commit.Pending
}

// selectOwnVersions is merge.Record.SelectRow without the ranges that hide the row.
func selectOwnVersions(record *merge.Record, generation uint32) *merge.Row {
	return &merge.Row{Versions: slices.DeleteFunc(slices.Clone(record.Versions), func(version merge.Version) bool {
		return version.Generation != generation || version.HasFlag(merge.FlagRowless)
	})}
}

// splitEffect returns the effect on each row of listChangedGenerations. The superseded versions of a row that replaces another are that one's.
func splitEffect(stored *merge.Record, effect *merge.Effect) (parts []*merge.Effect) {
	birthKey := stored.BirthKey
	generations := listChangedGenerations(birthKey, &effect.Written)
	for _, generation := range generations {
		part := &merge.Effect{
			Stamp: effect.Stamp, IsIncomplete: effect.IsIncomplete,
			Written: *selectOwnVersions(&effect.Written, generation).AsRecord(), Superseded: *selectOwnVersions(&effect.Superseded, generation).AsRecord(),
		}
		for _, other := range effect.Superseded.ListGenerations() {
			if replaced := selectOwnVersions(&effect.Superseded, other); part.IsInsertion() && !slices.Contains(generations, other) && replaced.IsShown() {
				part.Superseded = *replaced.AsRecord()
			}
		}
		part.Written.BirthKey, part.Superseded.BirthKey, parts = birthKey, birthKey, append(parts, part)
		addBirthKey(part, stored)
	}
	return parts
}

// describeKeyChange returns the primary key columns in which effect, a result of splitEffect, has changed its row.
func describeKeyChange(table *schema.Table, effect *merge.Effect) (cells []ColumnChange) {
	if !effect.Written.HasKeyVersion() {
		return nil
	}
	after, _ := new(merge.Projection).GetHiddenValues(table, effect.Written.BirthKey, (*merge.Row)(&effect.Written))
	// before is nil if the birth key has a spelling that addBirthKey did not find.
	before, _ := new(merge.Projection).GetHiddenValues(table, effect.Written.BirthKey, (*merge.Row)(&effect.Superseded))
	if effect.IsInsertion() || effect.IsIncomplete && !effect.Superseded.HasKeyVersion() {
		before = nil
	}
	for _, position := range table.Primary.Positions {
		if after == nil || before != nil && bytes.Equal(before[position], after[position]) {
			continue
		}
		column := table.Columns[position]
		cell := ColumnChange{Column: column.Name, After: encodeValue(column, after[position]), IsPending: effect.Written.SelectLastRow().GetKeyRank().Priority == commit.Pending}
		if before != nil {
			cell.Before = encodeValue(column, before[position])
		}
		cells = append(cells, cell)
	}
	return cells
}

// addBirthKey gives the first key update in the effect on one row the key that it replaced. record is the stored one.
func addBirthKey(effect *merge.Effect, record *merge.Record) {
	presence := record.SelectRow(effect.Written.GetGeneration()).GetPresence()
	if effect.Written.HasKeyVersion() && !effect.Superseded.HasKeyVersion() && !effect.IsIncomplete && len(presence) > 0 && !presence[0].IsDeletion() {
		effect.Superseded.AddVersion(merge.NewBirthKeyVersion(record.BirthKey, &presence[0]))
	}
}
