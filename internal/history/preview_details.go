package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/cascade"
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
	UpdatedRows     []RowChange      `json:"updated_rows,omitempty"`
	OpenedConflicts []OpenedConflict `json:"opened_conflicts,omitempty"`
	UnappliedValues []UnappliedValue `json:"unapplied_values,omitempty"`
	// RowTexts describes the rows of UpdatedRows, DeletedRows and RestoredRows, in the order of each list. Several rows can have one key.
	RowTexts []RowTexts `json:"row_texts,omitempty"`
}

// OpenedConflict names a conflict that a commit opens.
type OpenedConflict struct {
	ConflictName
	// RemovedValue is what the table shows in Column, if the commit drops that column or gives it a type that the value does not fit.
	RemovedValue json.RawMessage `json:"removed_value,omitempty"`
	// KeyHolder is the other row that will be shown under the key of a hidden duplicate, or under the key that a foreign_key conflict refers to.
	KeyHolder *RowName `json:"key_holder,omitempty"`
}

// RowTexts holds the start of each text of a row, by which a person recognizes it. They precede the commit, unless that restores the row.
type RowTexts struct {
	RowName
	// Effect is "updated", "deleted" or "restored".
	Effect string            `json:"effect"`
	Texts  map[string]string `json:"texts"`
}

// maxRowTextLength bounds each of RowTexts.Texts, in characters.
const maxRowTextLength = 64

func (b *tablePreviewBuilder) listTexts(name RowName, effect string, row *merge.Row) {
	if b.details == nil {
		return
	}
	listed := RowTexts{name, effect, map[string]string{}}
	for _, column := range b.table.Columns {
		if register := row.GetRegister(column.ID); len(register) > 0 && !register[0].Value.IsReference() {
			if text, isText := ConvertValue(column, register[0].Value).(string); isText {
				listed.Texts[column.Name] = fmt.Sprintf("%.*s", maxRowTextLength, text)
			}
		}
	}
	b.details.RowTexts = append(b.details.RowTexts, listed)
}

func (b *tablePreviewBuilder) listUpdate(key []byte, row *merge.Row, before, after []value.Value) error {
	if b.details == nil || len(b.details.UpdatedRows) == maxPreviewListLength || b.valueBytes > maxPreviewValueBytes || len(before) != len(after) {
		return nil
	}
	name, err := NameRow(b.table, key, row)
	change := RowChange{RowName: name, Action: ActionUpdate, Columns: []ColumnChange{}}
	for position, column := range b.table.Columns {
		if !column.Hidden && !bytes.Equal(before[position], after[position]) {
			cell := ColumnChange{Column: column.Name, Before: encodeValue(column, before[position]), After: encodeValue(column, b.newContents.findContent(after[position]))}
			change.Columns, b.valueBytes = append(change.Columns, cell), b.valueBytes+len(cell.Before)+len(cell.After)
		}
	}
	b.details.UpdatedRows = append(b.details.UpdatedRows, change)
	b.listTexts(name, "updated", row)
	return err
}

func listOpenedConflicts(effect store.CommitEffect) (opened []OpenedConflict, err error) {
	for _, name := range subtractSchemaConflicts(effect.Catalog, effect.Before.GetCatalog()) {
		opened = append(opened, OpenedConflict{ConflictName: name})
	}
	earlierRows := effect.Before.NewRowReaders()
	defer earlierRows.Close()
	err = effect.ScanOpenedConflicts(func(open store.Conflict, rows *store.RowReaders) (err error) {
		if len(opened) >= maxPreviewListLength {
			return errStopScan
		}
		name := OpenedConflict{ConflictName: nameConflict(open)}
		name.RowName, err = readRowName(rows, open.Table, open.GetRowID())
		if previous := effect.Before.GetCatalog().Tables[open.Table.ID]; err == nil && open.Kind == merge.ConflictSchema && previous != nil {
			err = name.addRemovedValue(open, previous, earlierRows)
		}
		if err == nil {
			name.KeyHolder, err = findKeyHolder(open, rows)
		}
		opened = append(opened, name)
		return err
	})
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return opened, err
}

// findKeyHolder returns the OpenedConflict.KeyHolder of open.
func findKeyHolder(open store.Conflict, rows *store.RowReaders) (*RowName, error) {
	table := open.Table
	if index := slices.IndexFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return uint64(key.ID) == open.Subject }); index >= 0 &&
		open.Kind == merge.ConflictForeignKey && cascade.RefersToPrimaryKey(table.ForeignKeys[index]) {
		table = table.ForeignKeys[index].Parent
	} else if !open.IsHiddenDuplicate() {
		return nil, nil
	}
	holders, err := rows.ListKeyHolders(table.ID, open.ConstraintValue)
	if len(holders) == 0 {
		return nil, err
	}
	name, err := readRowName(rows, table, holders[0])
	return &name, err
}

// addRemovedValue takes a schema conflict, and its table and rows before the commit.
func (c *OpenedConflict) addRemovedValue(open store.Conflict, previous *schema.Table, rows *store.RowReaders) error {
	position := previous.GetPosition(commit.ColumnID(open.Subject))
	if position < 0 {
		return nil
	}
	column := previous.Columns[position]
	if current := open.Table.GetPosition(column.ID); current >= 0 && open.Table.Columns[current].Type.String() == column.Type.String() {
		return nil
	}
	record, err := rows.GetRow(previous.ID, open.RowKey)
	if err != nil {
		return err
	}
	values, err := new(merge.Projection).GetValues(previous, open.RowKey, record.SelectRow(open.Generation))
	if values != nil {
		c.Column, c.RemovedValue = column.Name, encodeValue(column, values[position])
	}
	return err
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
				ID: open.ID.String(), Kind: merge.ConflictSchema.String(), RowName: RowName{Database: table.DatabaseName, Table: table.Name, Key: json.RawMessage("[]")},
			})
		}
	}
	return names
}
