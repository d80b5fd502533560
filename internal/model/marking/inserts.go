package marking

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// This file marks an import. Its operations do not depend on each other, so its parts can be marked one at a time, or in parallel.

// HasOnlyIndependentInserts reports whether each operation of part inserts the first row of its key into table, and can be no other's parent.
func (r Request) HasOnlyIndependentInserts(part *commit.Commit, table *schema.Table) bool {
	if len(part.Schema) > 0 || table.ReplacesParent ||
		slices.ContainsFunc(table.ReferencedBy, func(key *schema.ForeignKey) bool { return key.Child == table || r.Snapshot.HasConflicts(key.Child.ID) }) ||
		slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
			return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return table.Columns[position].Generated.IsSet() })
		}) {
		return false
	}
	for operation, err := range commit.ReadOperations(part.Body) {
		if err != nil || operation.Table != table.ID || !isFirstInsert(part.Kind, operation) || new(toVersion(&operation.Writes[0])).IsDeletion() ||
			merge.CountRowWrites(operation) < len(operation.Writes) {
			return false
		}
	}
	return true
}

// MarkInserts is Mark for body, whose operations are those of HasOnlyIndependentInserts. It returns the new body.
func (r Request) MarkInserts(table *schema.Table, body []byte) ([]byte, error) {
	m := &marker{Request: r, kind: commit.KindWrite, parents: map[referencedValue][]parent{}}
	keys := slices.DeleteFunc(slices.Clone(table.ForeignKeys), func(key *schema.ForeignKey) bool {
		return !key.RefersToUniqueKey() || !r.hasMarkedParents(key) && !r.AllowsOrphans
	})
	marked, change := make([]byte, 0, len(body)*3/2), rowChange{before: new(merge.Row), after: new(merge.Row)}
	var projection merge.Projection
	for operation, err := range commit.ReadOperations(body) {
		if change.after.AsRecord().Reset(); err == nil {
			change.after.AsRecord().Apply(operation, merge.Stamp{})
			change.valuesAfter, err = projection.GetValues(table, operation.Key, change.after)
		}
		for index := 0; index < len(keys) && err == nil; index++ {
			if reference := cascade.EncodeReference(keys[index], change.valuesAfter); reference != "" {
				err = childReference{m, &change, referencedValue{keys[index], reference}, operation}.markReference()
			}
		}
		if err != nil {
			return nil, err
		}
		marked = commit.AppendOperation(marked, operation)
	}
	return marked, nil
}
