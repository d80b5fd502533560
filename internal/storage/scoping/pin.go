package scoping

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// The errors of FindPin. Neither quotes the value.
var (
	ErrInvalidPin  = errors.New("invalid request for a row")
	ErrRowNotFound = errors.New("no such row")
)

// FindPin returns a pin, for the named scope, of the root table's row that shows text in a unique column.
func FindPin(view *store.View, definitions *scope.Definitions, scopeName, databaseName, tableName, columnName, text string) (pin scope.Pin, err error) {
	root := scope.NewRules(view.GetCatalog(), definitions).Root
	if err := definitions.CheckScope(scopeName); err != nil {
		return pin, err
	} else if root == nil {
		return pin, fmt.Errorf("%w: the scopes have no root table; see mesh_set_scope_root", ErrInvalidPin)
	}
	table := root.Table
	if database := view.GetCatalog().GetDatabase(cmp.Or(databaseName, table.DatabaseName)); database == nil || database.GetTable(tableName) != table {
		return pin, fmt.Errorf("%w: table %q is not %s.%s, the root table of the scopes", ErrInvalidPin, tableName, table.DatabaseName, table.Name)
	}
	column, indexes := table.GetColumn(columnName), append([]*schema.Index{table.Primary}, table.Indexes...)
	ordinal := slices.IndexFunc(indexes, func(index *schema.Index) bool {
		return index.Unique && index.PrefixLengths == nil && len(index.Positions) == 1 && table.Columns[index.Positions[0]] == column
	})
	if ordinal < 0 {
		return pin, fmt.Errorf("%w: column %q is neither the primary key of table %s nor UNIQUE by itself", ErrInvalidPin, columnName, table.Name)
	}
	parsed, err := column.Type.ParseKeyValue(text)
	if err != nil {
		return pin, fmt.Errorf("%w: the value does not fit %s, the type of column %s", ErrInvalidPin, column.Type, column.Name)
	}
	rows := derive.NewIndexReader(view.GetState(), table, indexes[ordinal], 1)
	defer kv.CloseCursor(rows.Cursor, &err)
	var keys []string
	for key := range rows.FindRows(column.Type.AppendKey(nil, parsed)) {
		keys = append(keys, string(key))
	}
	if len(keys) == 0 {
		return pin, fmt.Errorf("%w: table %s has none with that value in column %s", ErrRowNotFound, table.Name, column.Name)
	} else if len(keys) > 1 {
		return pin, fmt.Errorf("%w: %d rows of table %s have that value in column %s; resolve their unique conflict first", ErrInvalidPin, len(keys), table.Name, column.Name)
	}
	id, err := view.GetState().FindShownRow(table.ID, []byte(keys[0]))
	loader := &Selector{state: view.GetState()}
	inserts := loader.loadRow(table, id).GetTags()
	expiresAt := view.Store.GetOptions().Now().Add(scope.PinDuration).UTC()
	return scope.Pin{Scope: scopeName, Table: table.ID, Key: []byte(id.Key), Generation: id.Generation, Inserts: inserts, ExpiresAt: expiresAt}, cmp.Or(err, loader.err)
}
