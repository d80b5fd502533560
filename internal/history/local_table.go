package history

import (
	"context"
	"errors"
	"slices"
	"strings"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// SetLocal replaces empty tables by node-local ones, in one schema change. The rows that other nodes write before they receive it are
// in schema conflicts, like those of any dropped table. The result has no Commit if all are node-local already.
// databaseName is that of the names without one.
func SetLocal(ctx context.Context, target *store.Store, databaseName string, tableNames []string, options CommitOptions) (result CommitResult, err error) {
	if len(tableNames) == 0 {
		return result, NewError(ErrInvalidInput, "the list of tables is empty")
	}
	err = changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) (err error) {
		var drops, creations []schema.Change
		for _, name := range slices.Sorted(slices.Values(tableNames)) {
			if !strings.Contains(name, ".") {
				name = databaseName + "." + name
			}
			table, err := FindTable(transaction.GetCatalog(), name)
			switch {
			case err != nil:
				return err
			case table.Drop != nil:
				return NewError(ErrNotFound, "table %s was dropped", table.Name)
			case table.IsLocal || slices.ContainsFunc(drops, func(drop schema.Change) bool { return drop.Table == table.ID }):
				continue
			case transaction.GetView().GetTableCounts(table.ID).Rows > 0:
				return NewError(ErrRefused, "table %s has rows, and only an empty table can become node-local; delete them first", table.Name)
			}
			definition := table.GetDefinition()
			definition.IsLocal = true
			drops, creations = append(drops, schema.DropTable(table.ID)), append(creations, schema.CreateTable(table.DatabaseID, definition))
		}
		for _, change := range append(drops, creations...) {
			if err := transaction.ChangeSchema(change); err != nil {
				return NewError(ErrRefused, "%w", err)
			}
		}
		result, err = options.Commit(ctx, transaction, commit.KindWrite, nil, nil)
		return err
	})
	return result, err
}

// eraseLocalRows removes this node's rows of a dropped node-local table, or their values of its dropped columns.
func eraseLocalRows(transaction *store.Transaction, table *schema.Table) error {
	if !table.IsLocal || table.Drop == nil && len(table.DroppedColumns) == 0 {
		return nil
	}
	rows, err := transaction.Scan(table, table.Primary, store.KeyRange{})
	if err != nil {
		return err
	}
	for err == nil && rows.Next() {
		// An update would keep the values of dropped columns.
		if err = transaction.Delete(table, rows.GetKey()); err == nil && table.Drop == nil {
			err = transaction.Put(table, rows.GetValues())
		}
	}
	return errors.Join(err, rows.Close())
}
