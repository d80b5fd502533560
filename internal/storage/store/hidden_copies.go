package store

import (
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
)

// deleteHiddenCopies applies to a transaction that undoes the drop of a table that a migration copied. The copies of its deleted rows
// are suppressed only while it is dropped, so each gets a deletion, unless the transaction writes it.
func (t *Transaction) deleteHiddenCopies(kind commit.Kind) error {
	if len(t.pending.changes) == 0 {
		return nil
	}
	after := t.GetCatalog()
	for _, table := range derive.ListTables(t.view.GetCatalog()) {
		sources := slices.DeleteFunc(t.view.state.ListCopySources(table), func(id commit.TableID) bool { return after.Tables[id].Drop != nil })
		if len(sources) == 0 || after.Tables[table.ID].Drop != nil {
			continue
		}
		copies, keys := map[merge.RowID][]string{}, map[string][]uint32{}
		if err := t.view.state.FindStaleCopies(table, sources, copies); err != nil {
			return err
		}
		for _, id := range slices.SortedFunc(maps.Keys(copies), merge.RowID.Compare) {
			keys[id.Key] = append(keys[id.Key], id.Generation)
		}
		for operation, err := range commit.ReadOperations(t.pending.operations) {
			if err != nil {
				return err
			} else if operation.Table == table.ID {
				delete(keys, string(operation.Key))
			}
		}
		var row merge.Record
		var draft merge.Draft
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			if err := t.view.state.ReadPresence(&row, table.ID, []byte(key)); err != nil {
				return err
			}
			operation := commit.Operation{Table: table.ID, Key: []byte(key)}
			draft.Reset(table, &row, kind)
			for _, generation := range keys[key] {
				draft.SelectRow(generation)
				draft.DeleteIntoConflict()
			}
			draft.BuildOperation(&operation)
			if err := t.AddOperations(commit.AppendOperation(nil, &operation), 1); err != nil {
				return err
			}
		}
	}
	return nil
}
