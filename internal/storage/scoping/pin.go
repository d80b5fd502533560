package scoping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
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

var errCollision = errors.New("the row stands for several concurrent inserts")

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
	row := loader.loadRow(table, id)
	if row.HasCollision(table) {
		return scope.Pin{Key: []byte(id.Key), Generation: id.Generation}, fmt.Errorf("%w: %w, of table %s; resolve its conflicts first", ErrInvalidPin, errCollision, table.Name)
	}
	inserts := row.GetTags()
	expiresAt := view.Store.GetOptions().Now().Add(scope.PinDuration).UTC()
	return scope.Pin{Scope: scopeName, Table: table.ID, Key: []byte(id.Key), Generation: id.Generation, Inserts: inserts, ExpiresAt: expiresAt}, cmp.Or(err, loader.err)
}

// ResolvePin returns the row of the root that pin means, and the inserts of it that the pin opens. After a migration by copy, that is the copy of
// the pinned row. isFound is false if there is none.
func ResolvePin(view *store.View, rules *scope.Rules, pin scope.Pin) (id merge.RowID, inserts merge.Tags, isFound bool, _ error) {
	id, inserts = merge.RowID{Key: string(pin.Key), Generation: pin.Generation}, merge.Tags{}.Add(pin.Inserts...)
	loader, tables := &Selector{state: view.GetState()}, rules.ListRootTables()
	start := slices.IndexFunc(tables, func(table *schema.Table) bool { return table.ID == pin.Table })
	if isFound = start >= 0; !isFound {
		return id, nil, false, nil
	}
	for index := start; index+1 < len(tables) && isFound; index++ {
		source, original := tables[index], loader.loadRow(tables[index], id)
		if isFound = false; !original.IsVisible() || original.HasCollision(source) || !inserts.Intersects(original.GetTags()) {
			break
		}
		marks := merge.ListInsertMarks(source.ID, original, false)
		for row := range loader.loadRecord(tables[index+1], string(original.GetKey(original.BirthKey))).IterateRows() {
			for _, insert := range row.GetPresence() {
				if !insert.IsDeletion() && !slices.ContainsFunc(marks, func(mark commit.Mark) bool { return !slices.Contains(insert.Marks.GetList(), mark) }) {
					id, inserts, isFound = row.GetID(), merge.Tags{insert.GetInsertTag()}, true
				}
			}
		}
	}
	return id, inserts, isFound, loader.err
}

// ListPinsOfValue returns the pins of the named scope that FindPin's arguments name. With a primary key, they include those of deleted rows.
func ListPinsOfValue(view *store.View, definitions *scope.Definitions, scopeName, databaseName, tableName, columnName, text string) (pins []scope.Pin, _ error) {
	shown, findErr := FindPin(view, definitions, scopeName, databaseName, tableName, columnName, text)
	if errors.Is(findErr, errCollision) {
		findErr = nil
	} else if findErr != nil && !errors.Is(findErr, ErrRowNotFound) {
		return nil, findErr
	}
	rules, loader := scope.NewRules(view.GetCatalog(), definitions), &Selector{state: view.GetState()}
	table := rules.Root.Table
	var key []byte
	if column := table.GetColumn(columnName); len(table.Primary.Positions) == 1 && table.Columns[table.Primary.Positions[0]] == column {
		parsed, _ := column.Type.ParseKeyValue(text) // FindPin has parsed it
		key = column.Type.AppendKey(nil, parsed)
	}
	for _, pin := range definitions.Pins {
		id, _, isFound, err := ResolvePin(view, rules, pin)
		if err != nil {
			return nil, err
		} else if !isFound || pin.Scope != scopeName {
			continue
		}
		if findErr == nil && id == (merge.RowID{Key: string(shown.Key), Generation: shown.Generation}) || key != nil && bytes.Equal(loader.loadRow(table, id).GetKey([]byte(id.Key)), key) {
			pins = append(pins, pin)
		}
	}
	if pins == nil {
		return nil, cmp.Or(loader.err, findErr)
	}
	return pins, loader.err
}
