package history

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// DescribeMissingValue turns a *store.MissingValueError into a refusal that names the row. It returns any other err as it is.
func DescribeMissingValue(view *store.View, err error) error {
	missing, isMissing := errors.AsType[*store.MissingValueError](err)
	if !isMissing {
		return err
	}
	key, keyErr := ReadKeyName(view, missing.Table, missing.RowKey)
	if keyErr != nil {
		return NewError(ErrRefused, "%v", errors.Join(err, keyErr))
	}
	return NewMissingValueError(key, missing)
}

// NewMissingValueError returns the refusal for the row whose RowName.Key is keyName.
func NewMissingValueError(keyName json.RawMessage, missing *store.MissingValueError) error {
	if keyName == nil { // only the refused commit has the row
		return NewError(ErrRefused, "a new row of table %s: %v", missing.Table.Name, missing)
	}
	row := RowName{Database: missing.Table.DatabaseName, Table: missing.Table.Name, Key: keyName}
	return NewRowError(row, "row %s of table %s: %v", keyName, missing.Table.Name, missing)
}

// MissingValue is a stored version whose content the node lacks.
type MissingValue struct {
	store.LazyValue
	Database, TableName, ColumnName, SHA256 string
	KeyName                                 []byte
}

// ListMissingValues also lists the versions in conflicts and in history.
func ListMissingValues(ctx context.Context, view *store.View) (missing []MissingValue, err error) {
	scanErr := view.ScanLazyValues(ctx, func(stored store.LazyValue) {
		table := view.GetCatalog().Tables[stored.Table]
		if column := merge.FindColumn(table, stored.Column); err == nil && column != nil && !view.Store.GetValues().Has(stored.GetKey()) {
			var key []byte
			key, err = ReadKeyName(view, table, stored.RowKey)
			missing = append(missing, MissingValue{stored, table.DatabaseName, table.Name, column.Name, hex.EncodeToString(stored.Hash[:]), key})
		}
	})
	return missing, errors.Join(scanErr, err)
}
