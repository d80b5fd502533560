package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// maxPreviewValueBytes is the size of values at which PreviewDetails.UpdatedRows ends.
const maxPreviewValueBytes = 1 << 20

// PreviewDetails is the part of a Preview that needs the privilege to read every table. It does not affect the token.
type PreviewDetails struct {
	UpdatedRows     []RowChange    `json:"updated_rows,omitempty"`
	OpenedConflicts []ConflictName `json:"opened_conflicts,omitempty"`
}

func (b *tablePreviewBuilder) listUpdate(key []byte, row *merge.Row, before, after []value.Value) error {
	if b.details == nil || len(b.details.UpdatedRows) == maxPreviewListLength || b.valueBytes > maxPreviewValueBytes || len(before) != len(after) {
		return nil
	}
	name, err := NameRow(b.table, key, row)
	change := RowChange{RowName: name, Action: ActionUpdate, Columns: []ColumnChange{}}
	for position, column := range b.table.Columns {
		if !column.Hidden && !bytes.Equal(before[position], after[position]) {
			cell := ColumnChange{Column: column.Name, Before: encodeValue(column, before[position]), After: encodeValue(column, after[position])}
			change.Columns, b.valueBytes = append(change.Columns, cell), b.valueBytes+len(cell.Before)+len(cell.After)
		}
	}
	b.details.UpdatedRows = append(b.details.UpdatedRows, change)
	return err
}

func listOpenedConflicts(effect store.CommitEffect) ([]ConflictName, error) {
	opened := subtractSchemaConflicts(effect.Catalog, effect.Before.GetCatalog())
	err := effect.ScanOpenedConflicts(func(open store.Conflict, rows *store.RowReaders) (err error) {
		if len(opened) >= maxPreviewListLength {
			return errStopScan
		}
		name := nameConflict(open)
		name.RowName, err = readRowName(rows, open.Table, open.GetRowID())
		opened = append(opened, name)
		return err
	})
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return opened, err
}

// nameConflict returns a name without its RowName.
func nameConflict(open store.Conflict) ConflictName {
	name := ConflictName{ID: open.ID.String(), Kind: open.Kind.String()}
	if open.Kind == merge.ConflictUpdate {
		name.Column = merge.FindColumn(open.Table, commit.ColumnID(open.Subject)).Name
	}
	return name
}

// subtractSchemaConflicts names the conflicts of catalog that excluded lacks.
func subtractSchemaConflicts(catalog, excluded *schema.Catalog) (names []ConflictName) {
	for _, open := range catalog.Conflicts {
		if !slices.ContainsFunc(excluded.Conflicts, func(other schema.Conflict) bool { return other.ID == open.ID }) {
			table := cmp.Or(catalog.Tables[open.Table], new(schema.Table))
			names = append(names, ConflictName{
				ID: open.ID.String(), Kind: merge.ConflictSchema.String(), RowName: RowName{table.DatabaseName, table.Name, json.RawMessage("[]")},
			})
		}
	}
	return names
}
