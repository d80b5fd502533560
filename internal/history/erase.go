package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// EraseDropped deletes the rows of the dropped tables named tableName, and clears the dropped columns of the
// live one, as one commit. tableName has the form database.table. A drop keeps that data, because any node can
// undo it; after this commit it is history, which each node collects. Values in an open schema conflict stay.
func EraseDropped(ctx context.Context, target *store.Store, tableName string, options CommitOptions) (result CommitResult, err error) {
	if err := RefuseOnBranch(target, "erasing dropped data"); err != nil {
		return result, err
	}
	err = changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) (err error) {
		result, err = commitErasure(ctx, transaction, tableName, options)
		return err
	})
	return result, err
}

func commitErasure(ctx context.Context, transaction *store.Transaction, tableName string, options CommitOptions) (CommitResult, error) {
	tables := slices.DeleteFunc(derive.ListTables(transaction.GetCatalog()), func(table *schema.Table) bool {
		return !strings.EqualFold(table.DatabaseName+"."+table.Name, tableName)
	})
	if len(tables) == 0 {
		return CommitResult{}, NewError(ErrNotFound, "no table is or was named %q", tableName)
	}
	var erased erasure
	for _, table := range tables {
		if err := erased.addTable(ctx, transaction, table); err != nil {
			return CommitResult{}, err
		}
	}
	if err := transaction.AddOperations(erased.body, erased.operationCount); errors.Is(err, store.ErrTransactionTooLarge) {
		return CommitResult{}, NewError(ErrRefused, "%w; revert the drop, and delete the rows in parts", err)
	}
	for _, table := range tables {
		if err := eraseLocalRows(transaction, table); err != nil {
			return CommitResult{}, err
		}
	}
	options.Message = cmp.Or(options.Message, "Erase the dropped data of "+tableName)
	return options.Commit(ctx, transaction, commit.KindWrite, nil, nil)
}

// erasure accumulates the operations of EraseDropped.
type erasure struct {
	body           []byte
	operationCount int
}

func (e *erasure) addTable(ctx context.Context, transaction *store.Transaction, table *schema.Table) error {
	var draft merge.Draft
	var operation commit.Operation
	var clearedColumns []*schema.Column
	earlierCount, hasTombstones := e.operationCount, false
	isHeld, err := findSuppressedRowsInConflict(transaction.GetView(), table)
	if err != nil {
		return err
	}
	err = transaction.GetView().ScanRows(table.ID, func(key []byte, row *merge.Record) error {
		if isHeld[string(key)] {
			return nil
		}
		draft.Reset(table, row, commit.KindWrite)
		for _, generation := range row.ListGenerations() {
			if draft.SelectRow(generation); table.Drop != nil {
				draft.EraseRow()
				hasTombstones = hasTombstones || row.HasDeletion() && (row.History.GetSize() > 0 || row.History.HasArchive)
				continue
			}
			for _, column := range table.DroppedColumns {
				if draft.EraseColumn(column) && !slices.Contains(clearedColumns, column) {
					clearedColumns = append(clearedColumns, column)
				}
			}
		}
		if draft.BuildOperation(&operation) {
			operation.Table, operation.Key = table.ID, key
			e.body, e.operationCount = commit.AppendOperation(e.body, &operation), e.operationCount+1
		}
		return ctx.Err()
	})
	// Otherwise each deletion and NULL would be a write that the drop had not seen, and a parent's restore could return a tombstone's values.
	if table.Drop != nil && (e.operationCount > earlierCount || hasTombstones && !transaction.GetCatalog().IsErased(table)) {
		err = cmp.Or(err, transaction.ChangeSchema(schema.EraseDropped(table.ID, 0)))
	}
	for _, column := range clearedColumns {
		err = cmp.Or(err, transaction.ChangeSchema(schema.EraseDropped(table.ID, column.ID)))
	}
	return err
}

// findSuppressedRowsInConflict returns the keys of the rows of a dropped table whose values the conflict of their previous key holds.
func findSuppressedRowsInConflict(view *store.View, table *schema.Table) (isHeld map[string]bool, _ error) {
	if table.Drop == nil {
		return nil, nil
	}
	var source merge.Record
	isHeld, state := map[string]bool{}, view.GetState()
	return isHeld, view.ScanConflicts(table, func(open store.Conflict) error {
		if err := state.ReadPresence(&source, table.ID, open.RowKey); err != nil {
			return err
		}
		ids, _, err := state.FindSuppressedKeys(table.ID, open.RowKey, &source)
		for _, id := range ids {
			isHeld[id.Key] = true
		}
		return err
	})
}
