package history

import (
	"bytes"
	"encoding/json"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// The values of RowChange.Outcome, which says more than its Action of a commit that decides or undoes something.
const (
	OutcomeRestored    = "restored"     // an insert that returns a deleted row
	OutcomeKept        = "kept"         // an update that changes no shown value
	OutcomeKeptDeleted = "kept_deleted" // a deletion of a row that was deleted already
	OutcomeSeparated   = "separated"    // an insert that gives one of several concurrent inserts a row of its own
	OutcomeSplit       = "split"        // an update that removes such an insert, or a late edit of it
)

// describeOutcome returns the Outcome of change, which describes effect.
func describeOutcome(change *RowChange, effect *merge.Effect) string {
	changesValue := func(cell ColumnChange) bool { return !bytes.Equal(cell.Before, cell.After) }
	isDirect := func(marker merge.Version) bool { return marker.Priority == commit.Direct } // a restore writes derived markers
	switch {
	case effect.Kind == commit.KindResolution && change.Action == ActionUpdate && slices.ContainsFunc(effect.Written.GetRegister(commit.SeparationColumn), isDirect):
		return OutcomeSplit
	case effect.Kind == commit.KindResolution && change.Action == ActionInsert && value.IsNullKey(effect.Written.BirthKey) && len(effect.Superseded.GetPresence()) == 0:
		return OutcomeSeparated
	case change.Action == ActionInsert && (effect.Kind == commit.KindResolution || effect.Kind == commit.KindRevert):
		return OutcomeRestored
	case repeatsDeletion(effect):
		return OutcomeKeptDeleted
	case effect.Kind != commit.KindResolution || effect.IsIncomplete:
		return ""
	case change.Action == ActionUpdate && !slices.ContainsFunc(change.Columns, changesValue):
		return OutcomeKept
	}
	return ""
}

// repeatsDeletion is true for a resolution that leaves a row deleted, and for its merge or revert.
func repeatsDeletion(effect *merge.Effect) bool {
	return effect.Superseded.HasDeletion() && effect.Written.HasDeletion()
}

// listSeparatedValues returns, as Before, the highest value that effect, of OutcomeSplit, removed from each column.
func listSeparatedValues(table *schema.Table, effect *merge.Effect) []ColumnChange {
	cells := []ColumnChange{}
	for _, column := range table.Columns {
		written := effect.Written.GetRegister(column.ID)
		for _, removed := range effect.Superseded.GetRegister(column.ID) {
			if !slices.ContainsFunc(written, func(repeated merge.Version) bool { return repeated.GetOrigin() == removed.GetOrigin() }) {
				cells = append(cells, ColumnChange{Column: column.Name, Before: encodeValue(column, removed.Value)})
				break
			}
		}
	}
	return cells
}

// listDiscardedValues returns the distinct values that a resolution removed from column and did not write again.
func listDiscardedValues(column *schema.Column, effect *merge.Effect) (discarded []json.RawMessage) {
	if effect.Kind != commit.KindResolution && !repeatsDeletion(effect) {
		return nil
	}
	superseded := effect.Superseded.GetRegister(column.ID)
	for index, version := range superseded {
		hasValue := func(other merge.Version) bool { return bytes.Equal(other.Value, version.Value) }
		if !slices.ContainsFunc(superseded[:index], hasValue) && !slices.ContainsFunc(effect.Written.GetRegister(column.ID), hasValue) {
			discarded = append(discarded, encodeValue(column, version.Value))
		}
	}
	return discarded
}
