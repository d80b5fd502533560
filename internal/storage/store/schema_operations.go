package store

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// addSchemaOperations adds the operations that the transaction's schema changes need; see merge.Draft.ConvertShownValue and
// merge.Draft.ContestDrop. It reads a table only for the retype of a column that holds values of an earlier type, for a change
// of how a policy ranks versions, or for a drop with contested rows.
func (t *Transaction) addSchemaOperations() error {
	var draft merge.Draft
	var operation commit.Operation
	for _, before := range derive.ListTables(t.view.GetCatalog()) {
		after := t.GetCatalog().Tables[before.ID]
		retyped := slices.DeleteFunc(slices.Clone(before.Columns), func(column *schema.Column) bool {
			changed := merge.FindColumn(after, column.ID)
			return (!column.IsStored || !column.MayHoldOtherTypes || changed.Type.Equals(column.Type)) && !merge.MayExposeSettledVersion(column, changed)
		})
		contested, err := t.findContestedRows(before, after)
		if err != nil {
			return err
		} else if len(retyped)+len(contested) == 0 {
			continue
		}
		err = t.view.ScanRows(before.ID, func(key []byte, record *merge.Record) error {
			draft.Reset(before, record, commit.KindSchema)
			for _, generation := range record.ListGenerations() {
				draft.SelectRow(generation)
				if missed, isContested := contested[merge.RowID{Key: string(key), Generation: generation}]; isContested {
					draft.ContestDrop(after, missed)
				}
				for _, column := range retyped {
					draft.ConvertShownValue(column, merge.FindColumn(after, column.ID))
				}
			}
			if operation.Table, operation.Key = before.ID, key; !draft.BuildOperation(&operation) {
				return nil
			}
			return t.AddOperations(commit.AppendOperation(nil, &operation), 1)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findContestedRows returns the rows of ContestDrop and the hidden duplicates of a table, if its change from before to after drops it or a column.
func (t *Transaction) findContestedRows(before, after *schema.Table) (ContestedRows, error) {
	if after.Drop == nil && len(after.DroppedColumns) == len(before.DroppedColumns) {
		return nil, nil
	}
	rows := ContestedRows{}
	for _, contested := range t.pending.contestedRows {
		if contested.table == before.ID {
			for id, missed := range contested.rows {
				rows.Add(id, missed...)
			}
		}
	}
	if t.view.GetTableCounts(before.ID).Forwarded == 0 {
		return rows, nil
	}
	return rows, t.view.ScanConflicts(before, func(conflict Conflict) error {
		if conflict.IsHiddenDuplicate() {
			rows.Add(conflict.GetRowID())
		}
		return nil
	})
}
