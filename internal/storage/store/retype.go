package store

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// convertRetypedValues adds the operations of merge.Draft.ConvertShownValue. It reads a table only if the transaction
// retypes a column that holds values of an earlier type.
func (t *Transaction) convertRetypedValues() error {
	var draft merge.Draft
	var operation commit.Operation
	for _, before := range derive.ListTables(t.view.GetCatalog()) {
		after := t.GetCatalog().Tables[before.ID]
		retyped := slices.DeleteFunc(slices.Clone(before.Columns), func(column *schema.Column) bool {
			return !column.IsStored || !column.MayHoldOtherTypes || merge.FindColumn(after, column.ID).Type.Equals(column.Type)
		})
		if len(retyped) == 0 {
			continue
		}
		err := t.view.ScanRows(before.ID, func(key []byte, row *merge.Row) error {
			draft.Reset(before, row, commit.KindSchema)
			for _, column := range retyped {
				draft.ConvertShownValue(column, merge.FindColumn(after, column.ID).Type)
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
