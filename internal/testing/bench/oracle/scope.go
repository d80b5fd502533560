package oracle

import (
	"slices"

	"meshdb/internal/testing/bench/workload"
)

// SelectScope returns what a node shows that holds only the workload's scope. The result shares its editable rows with e.
func (e *Expectation) SelectScope() *Expectation {
	selected := &Expectation{}
	for _, table := range e.Tables {
		part := *table
		part.RowHashes = table.ScopeRowHashes
		part.Conflicts = slices.DeleteFunc(slices.Clone(table.Conflicts), func(conflict Conflict) bool { return !conflict.IsInScope })
		selected.Tables = append(selected.Tables, &part)
	}
	return selected
}

// addMembership applies the documented rules of membership to a merged row. No workload transfers a patient twice, or changes an owner key.
func (b *tableBuilder) addMembership(key string, base []string, merged mergedRow, history []event) (isMember bool) {
	if b.scope == nil {
		return false
	}
	values, isDetached := merged.values, merged.values == nil
	if isDetached {
		values = getLastValues(len(b.Columns), base, history)
	}
	isOwned := b.IsShared()
	if position := b.GetOwnerPosition(); position >= 0 {
		parentTable, parentKey := b.Columns[position].References, values[position]
		isOwned, isDetached = b.ownedKeys[parentTable][parentKey], isDetached || b.deletedKeys[parentTable][parentKey]
		isMember = b.memberKeys[parentTable][parentKey]
	} else if !isOwned {
		isOwned = b.scope.HasPatient(key, values[b.GetPosition(workload.ClinicColumnName)])
	}
	if isDetached {
		isMember = slices.ContainsFunc(history, func(written event) bool { return written.stream != workload.ServerStream })
	}
	if isOwned {
		b.ownedKeys[b.Name][key], isMember = true, true
	}
	if isMember {
		b.memberKeys[b.Name][key] = true
	}
	return isMember
}

// getLastValues returns the cells of a deleted row.
func getLastValues(columnCount int, base []string, history []event) []string {
	values := make([]string, columnCount)
	copy(values, base)
	for _, written := range history {
		for _, cell := range written.cells {
			values[cell.Position] = cell.Value
		}
	}
	return values
}
