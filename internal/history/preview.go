package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"hash"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// maxPreviewListLength bounds each list of rows or conflicts in a Preview. The counts and the token cover all.
const maxPreviewListLength = 100

// Preview is what a revert, a merge or a resolution would do.
type Preview struct {
	// Token changes with the rest of the preview, the values that would be written or only held in a conflict, and the versions that a resolution would discard.
	Token               string          `json:"token"`
	Tables              []*TablePreview `json:"tables"`
	SchemaChanges       []string        `json:"schema_changes"`
	ClosedConflictCount int             `json:"closed_conflict_count"`
	ClosedConflicts     []ConflictName  `json:"closed_conflicts"`
	// UnappliedValueCount counts the written values that a column's policy ranks below the shown one, without a conflict.
	UnappliedValueCount int `json:"unapplied_value_count,omitzero"`
	// IsIrreversible is true for a resolution that changes the schema in a way that no revert undoes.
	IsIrreversible bool `json:"irreversible,omitzero"`
	PreviewDetails
}

// TablePreview is the part of a Preview for one table. Dropping the table deletes its rows, and undoing the drop
// restores them.
type TablePreview struct {
	Database      string `json:"database"`
	Table         string `json:"table_name"`
	InsertedCount int    `json:"inserted_count"`
	// UpdatedCount omits the rows whose change is only in a conflict.
	UpdatedCount  int               `json:"updated_count"`
	DeletedCount  int               `json:"deleted_count"`
	RestoredCount int               `json:"restored_count"`
	DeletedRows   []json.RawMessage `json:"deleted_rows"`
	RestoredRows  []json.RawMessage `json:"restored_rows"`
}

// ConflictName names a conflict that a commit opens or closes.
type ConflictName struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	RowName
	Column string `json:"column_name,omitempty"`
}

type previewBuilder struct {
	Preview
	effect store.CommitEffect
	digest hash.Hash
	buffer []byte
	// details is nil unless CommitOptions.IncludesDetails is set.
	details     *PreviewDetails
	valueBytes  int
	newContents lazyContents
}

func buildPreview(effect store.CommitEffect, includesDetails bool, newContents lazyContents) (*Preview, error) {
	b := previewBuilder{
		Preview: Preview{Tables: []*TablePreview{}, SchemaChanges: []string{}, ClosedConflicts: []ConflictName{}},
		effect:  effect, digest: sha256.New(), newContents: newContents,
	}
	if includesDetails {
		b.details = new(PreviewDetails)
	}
	commits := []commit.Commit{*effect.Commit}
	changes, err := changeset.ListSchemaChanges(commits)
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		b.SchemaChanges = append(b.SchemaChanges, change.Describe())
	}
	if effect.Commit.Kind == commit.KindResolution {
		_, err := effect.Catalog.Invert(changes)
		b.IsIrreversible = err != nil
	}
	chunks := changeset.GroupByRow(commits)
	for _, table := range derive.ListTables(effect.Catalog) {
		if err := b.addTable(table, chunks); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(b.Tables, func(left, right *TablePreview) int {
		return cmp.Or(cmp.Compare(left.Database, right.Database), cmp.Compare(left.Table, right.Table))
	})
	if err := b.addClosedConflicts(); err != nil {
		return nil, err
	}
	b.digest.Write(EncodeJSON(b.Preview))
	b.Token = hex.EncodeToString(b.digest.Sum(nil)[:16])
	preview := b.Preview
	if includesDetails {
		preview.PreviewDetails = *b.details
		preview.OpenedConflicts, err = listOpenedConflicts(effect)
	}
	return &preview, err
}

func (b *previewBuilder) addTable(table *schema.Table, chunks []changeset.Chunk) error {
	previous := b.effect.Before.GetCatalog().Tables[table.ID]
	rows := tablePreviewBuilder{
		previewBuilder: b, table: table, wasLive: previous != nil && previous.Drop == nil, writtenKeys: map[string]bool{},
		counts: TablePreview{Database: table.DatabaseName, Table: table.Name, DeletedRows: []json.RawMessage{}, RestoredRows: []json.RawMessage{}},
	}
	for _, chunk := range chunks {
		if chunk.Table == table.ID {
			if err := rows.addWrittenRows(chunk.Rows); err != nil {
				return err
			}
		}
	}
	if rows.isDroppedOrRestored() {
		if err := b.effect.Before.ScanRows(table.ID, rows.addUnwrittenRow); err != nil {
			return err
		}
	}
	if counts := rows.counts; counts.InsertedCount+counts.UpdatedCount+counts.DeletedCount+counts.RestoredCount > 0 {
		b.Tables = append(b.Tables, &counts)
	}
	return nil
}

type tablePreviewBuilder struct {
	*previewBuilder
	table   *schema.Table
	wasLive bool
	// writtenKeys is filled only if the table is dropped or restored.
	writtenKeys map[string]bool
	counts      TablePreview
	projections [2]merge.Projection
}

func (b *tablePreviewBuilder) isDroppedOrRestored() bool { return b.wasLive != (b.table.Drop == nil) }

func (b *tablePreviewBuilder) addWrittenRows(written []changeset.Row) (err error) {
	rows, committed := b.effect.Before.NewRowReader(b.table.ID), b.effect.NewRowCursor(b.table.ID)
	defer rows.Close()
	defer kv.CloseCursor(committed, &err)
	var operation commit.Operation
	var after merge.Record
	for _, row := range written {
		before, err := rows.GetRow(row.Key)
		if err = cmp.Or(err, row.Operations[0].Decode(&operation)); err != nil {
			return err
		}
		if err := derive.DecodeRow(&after, &b.effect.After, b.table.ID, row.Key, committed.Lookup(row.Key), derive.SelectAllValues); err != nil {
			return err
		} else if err := b.addRecord(row.Key, before, &after, operation.Writes); err != nil {
			return err
		}
		if b.effect.Commit.Kind == commit.KindResolution {
			// The operation names each version that the resolution discards, shown or not.
			b.buffer = commit.AppendOperation(b.buffer[:0], &operation)
			b.digest.Write(b.buffer)
		}
		if b.isDroppedOrRestored() {
			b.writtenKeys[string(row.Key)] = true
		}
	}
	return nil
}

func (b *tablePreviewBuilder) addUnwrittenRow(key []byte, row *merge.Record) error {
	if b.writtenKeys[string(key)] || !row.HasLiveRow() {
		return nil
	}
	return b.addRecord(key, row, row, nil)
}

func (b *tablePreviewBuilder) addRow(before, after *merge.Row, isNew bool) error {
	wasShown, beforeErr := b.effect.Before.GetState().IsRowShown(b.table.ID, before)
	isShown, afterErr := b.effect.After.IsRowShown(b.table.ID, after)
	switch wasShown, isShown = wasShown && b.wasLive, isShown && b.table.Drop == nil; {
	case beforeErr != nil || afterErr != nil || !wasShown && !isShown:
		return cmp.Or(beforeErr, afterErr)
	case wasShown && isShown:
		return b.countUpdate(before.BirthKey, before, after)
	case wasShown:
		b.counts.DeletedCount++
		return b.listRow(&b.counts.DeletedRows, "deleted", before)
	case isNew && b.effect.Commit.Kind == commit.KindMerge:
		b.counts.InsertedCount++
		return nil
	}
	b.counts.RestoredCount++
	return b.listRow(&b.counts.RestoredRows, "restored", after)
}

func (b *tablePreviewBuilder) addRecord(key []byte, before, after *merge.Record, writes []commit.Write) (err error) {
	previous := before.ListGenerations()
	for _, generation := range listGenerations(before, after) {
		err = cmp.Or(err, b.addRow(before.SelectRow(generation), after.SelectRow(generation), !slices.Contains(previous, generation)))
	}
	b.buffer = wire.AppendBytes(binary.AppendUvarint(b.buffer[:0], uint64(b.table.ID)), key)
	for _, count := range []int{b.counts.DeletedCount, b.counts.RestoredCount, len(writes)} {
		b.buffer = binary.AppendUvarint(b.buffer, uint64(count))
	}
	for _, write := range writes {
		b.buffer = append(append(binary.AppendUvarint(b.buffer, uint64(write.Column)), byte(write.Priority)), write.Value...)
	}
	b.digest.Write(b.buffer)
	return err
}

// countUpdate counts a row that stays shown, if it shows other values after the commit.
func (b *tablePreviewBuilder) countUpdate(key []byte, before, after *merge.Row) error {
	beforeValues, beforeErr := b.projections[0].GetValues(b.table, key, before)
	afterValues, afterErr := b.projections[1].GetValues(b.table, key, after)
	err := cmp.Or(beforeErr, afterErr, b.addUnappliedValues(before, after, afterValues))
	if !slices.EqualFunc(beforeValues, afterValues, func(left, right value.Value) bool { return bytes.Equal(left, right) }) {
		b.counts.UpdatedCount++
		return cmp.Or(err, b.listUpdate(key, before, beforeValues, afterValues))
	}
	return err
}

func (b *tablePreviewBuilder) listRow(keys *[]json.RawMessage, effect string, row *merge.Row) error {
	if len(*keys) == maxPreviewListLength {
		return nil
	}
	name, err := NameRow(b.table, row.BirthKey, row)
	*keys = append(*keys, name.Key)
	b.listTexts(name, effect, row)
	return err
}

func (b *previewBuilder) addClosedConflicts() error {
	for _, closed := range subtractSchemaConflicts(b.effect.Before.GetCatalog(), b.effect.Catalog) {
		b.addClosedConflict(closed)
	}
	rows := b.effect.Before.NewRowReaders()
	defer rows.Close()
	return b.effect.ScanClosedConflicts(func(open store.Conflict) (err error) {
		closed := nameConflict(open)
		if len(b.ClosedConflicts) < maxPreviewListLength {
			closed.RowName, err = readRowName(rows, open.Table, open.GetRowID())
		}
		b.addClosedConflict(closed)
		return err
	})
}

func (b *previewBuilder) addClosedConflict(closed ConflictName) {
	b.digest.Write([]byte(closed.ID))
	if b.ClosedConflictCount++; b.ClosedConflictCount <= maxPreviewListLength {
		b.ClosedConflicts = append(b.ClosedConflicts, closed)
	}
}
