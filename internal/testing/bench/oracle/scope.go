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

// isMember applies the documented rules of membership to a merged row. No workload transfers a patient twice, or changes an owner key.
func (b *tableBuilder) isMember(key string, merged mergedRow, history []event) bool {
	if b.scope == nil {
		return false
	}
	isWrittenInScope := slices.ContainsFunc(history, func(written event) bool { return written.stream != workload.ServerStream })
	switch position := b.GetOwnerPosition(); {
	case b.IsShared():
		return true
	case merged.values == nil:
		return isWrittenInScope
	case position < 0:
		return b.scope.HasPatient(key, merged.values[b.GetPosition(workload.ClinicColumnName)])
	case b.deletedKeys[b.Columns[position].References][merged.values[position]]:
		return isWrittenInScope
	default:
		return b.memberKeys[b.Columns[position].References][merged.values[position]]
	}
}
