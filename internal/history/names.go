package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// DefaultDatabase holds the table that an unqualified name means, if several databases have one.
const DefaultDatabase = "main"

// ParseCommitID parses a commit ID. Text that is no commit ID names no commit, so the error is ErrNotFound.
func ParseCommitID(text string) (causal.Dot, error) {
	dot, err := causal.ParseDot(text)
	switch {
	case text == "":
		return dot, NewError(ErrInvalidInput, "a commit ID is required")
	case err != nil:
		return dot, NewError(ErrNotFound, "unknown commit: %w", err)
	case dot.Epoch == 0 || dot.Sequence == 0:
		return dot, NewError(ErrNotFound, "%w: %s", commitlog.ErrCommitNotFound, text)
	}
	return dot, nil
}

// FindTable returns the table with the given name. A live table has precedence over a dropped one.
func FindTable(catalog *schema.Catalog, name string) (*schema.Table, error) {
	tables := slices.DeleteFunc(derive.ListTables(catalog), func(table *schema.Table) bool {
		return !strings.EqualFold(table.Name, name) && !strings.EqualFold(table.DatabaseName+"."+table.Name, name)
	})
	for _, isPreferred := range []func(*schema.Table) bool{
		func(table *schema.Table) bool { return table.Drop == nil },
		func(table *schema.Table) bool { return table.DatabaseName == DefaultDatabase },
	} {
		if slices.ContainsFunc(tables, isPreferred) {
			tables = slices.DeleteFunc(tables, func(table *schema.Table) bool { return !isPreferred(table) })
		}
	}
	switch len(tables) {
	case 0:
		return nil, NewError(ErrNotFound, "unknown table %q", name)
	case 1:
		return tables[0], nil
	}
	return nil, NewError(ErrInvalidInput, "%d tables are or were named %q; use the form database.table", len(tables), name)
}

// ParseRowKey encodes a primary key given as a JSON array or, for a key of one column, as plain text. A
// binary value is hexadecimal with the prefix 0x, as in results.
func ParseRowKey(table *schema.Table, text string) ([]byte, error) {
	values, err := ParseKeyValues(table, text)
	if err != nil {
		return nil, err
	}
	return table.AppendKey(nil, table.Primary, values), nil
}

// ParseKeyValues is ParseRowKey for the values by position. Only those of the primary key are set.
func ParseKeyValues(table *schema.Table, text string) ([]value.Value, error) {
	var parts []any
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if !json.Valid([]byte(text)) || decoder.Decode(&parts) != nil || parts == nil {
		parts = []any{text}
	}
	if len(parts) != len(table.Primary.Positions) {
		return nil, NewError(ErrInvalidInput, "the row key has %d values, and the primary key of %s is (%s); give a JSON array with one value for each column",
			len(parts), table.Name, strings.Join(schema.GetColumnNames(table.Primary.Columns), ", "))
	}
	values := make([]value.Value, len(table.Columns))
	for index, position := range table.Primary.Positions {
		column := table.Columns[position]
		encoded, err := column.Type.ParseKeyValue(parts[index])
		if err != nil {
			return nil, NewError(ErrInvalidInput, "invalid row key for column %s.%s: %w", table.Name, column.Name, err)
		}
		values[position] = encoded
	}
	return values, nil
}

// NameRow returns the name of row, whose birth key is key.
func NameRow(table *schema.Table, key []byte, row *merge.Row) (RowName, error) {
	values, err := new(merge.Projection).GetHiddenValues(table, key, row)
	if err != nil {
		return RowName{}, fmt.Errorf("table %s: %w", table.Name, err)
	}
	name := RowName{Database: table.DatabaseName, Table: table.Name, Key: EncodeKeyName(table, values)}
	if len(row.Versions) > 0 {
		name.ID = formatRowID(merge.RowID{Key: string(key), Generation: row.GetGeneration()})
	}
	return name, nil
}

// EncodeKeyName returns the RowName.Key of the row with values.
func EncodeKeyName(table *schema.Table, values []value.Value) json.RawMessage {
	keyValues := make([]any, len(table.Primary.Positions))
	for index, position := range table.Primary.Positions {
		keyValues[index] = ConvertValue(table.Columns[position], values[position])
	}
	return EncodeJSON(keyValues)
}

// readRowName returns the name of a row that has been written.
func readRowName(rows *store.RowReaders, table *schema.Table, id merge.RowID) (RowName, error) {
	record, err := rows.GetRow(table.ID, []byte(id.Key))
	if err != nil {
		return RowName{}, err
	}
	return NameRow(table, record.BirthKey, record.SelectRow(id.Generation))
}

// ReadKeyName returns the RowName.Key of the last row with the birth key key, or nil if key is nil or was never written.
func ReadKeyName(view *store.View, table *schema.Table, key []byte) (json.RawMessage, error) {
	if key == nil {
		return nil, nil
	}
	rows := view.NewRowReader(table.ID)
	defer rows.Close()
	row, err := rows.GetRow(key)
	if err != nil || len(row.GetPresence()) == 0 { // a scoped node can have only its edits of an evicted row
		return nil, err
	}
	name, err := NameRow(table, key, row.SelectLastRow())
	return name.Key, err
}
