package history

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// maxOtherRowCount bounds RowHistory.OtherRows.
const maxOtherRowCount = 20

// RowSelector names a row in a request. Several rows can have or have had one key, which alone selects the shown or last one.
type RowSelector struct {
	// Table is for FindTable, and Key for ParseRowKey.
	Table, Key string
	// ConflictID, if it is that of an open conflict of the table, selects that conflict's row.
	ConflictID string
	// RowID, unless it is empty, is a RowName.ID, and selects that row.
	RowID string
}

func formatRowID(id merge.RowID) string {
	return hex.EncodeToString([]byte(id.Key)) + "-" + strconv.FormatUint(uint64(id.Generation), 10)
}

func parseRowID(text string) (merge.RowID, error) {
	keyText, generationText, _ := strings.Cut(text, "-")
	key, keyErr := hex.DecodeString(keyText)
	generation, generationErr := strconv.ParseUint(generationText, 10, 32)
	if keyErr != nil || generationErr != nil || len(key) == 0 {
		return merge.RowID{}, NewError(ErrInvalidInput, "row_id %.80q is not the ID of a row", text)
	}
	return merge.RowID{Key: string(key), Generation: uint32(generation)}, nil
}

// readNamedRow passes read an index without parts and entries, of the row that selector names.
func readNamedRow(view *store.View, selector RowSelector, read func(*rowIndex) error) (err error) {
	index := &rowIndex{view: view}
	if index.table, err = FindTable(view.GetCatalog(), selector.Table); err != nil {
		return err
	}
	key, err := ParseRowKey(index.table, selector.Key)
	if err != nil {
		return err
	}
	index.rows = view.NewRowReader(index.table.ID)
	defer index.rows.Close()
	id, err := index.findConflictRow(selector.ConflictID)
	if id.Key == "" && err == nil {
		id, err = index.findSelectedRow(key, selector.RowID)
	}
	if err != nil {
		return err
	} else if id.Key == "" {
		return cmp.Or(view.CheckFullNode("the history of a row outside the scope"),
			NewError(ErrNotFound, "table %s has never had a row with the key %s, or that row has another key now", index.table.Name, selector.Key))
	}
	index.key = []byte(id.Key)
	if index.row, err = index.rows.GetRow(index.key); err != nil {
		return err
	}
	index.namedRow = index.row.SelectRow(id.Generation)
	return read(index)
}

// findSelectedRow returns the row whose RowName.ID is rowID, or the result of findRow if that is empty. It sets r.isWholeRecord.
func (r *rowIndex) findSelectedRow(key []byte, rowID string) (merge.RowID, error) {
	id, err := r.findRow(key)
	if err != nil || rowID == "" || rowID == formatRowID(id) {
		r.isWholeRecord = id.Key == string(key)
		return id, err
	}
	if id, err = parseRowID(rowID); err != nil {
		return id, err
	}
	record, err := r.rows.GetRow([]byte(id.Key))
	if err == nil && !slices.Contains(record.ListGenerations(), id.Generation) {
		err = cmp.Or(r.view.CheckFullNode("the history of a row outside the scope"),
			NewError(ErrNotFound, "this node retains no row of table %s with the row_id %.80s", r.table.Name, rowID))
	}
	return id, err
}

// findConflictRow returns zero unless the conflict is open in the table.
func (r *rowIndex) findConflictRow(conflictID string) (merge.RowID, error) {
	if conflictID == "" {
		return merge.RowID{}, nil
	}
	parsed, err := store.ParseConflictID(conflictID)
	if err != nil {
		return merge.RowID{}, NewError(ErrInvalidInput, "%w", err)
	}
	open, isOpen, err := r.view.GetConflict(parsed)
	if !isOpen || open.Table.ID != r.table.ID {
		return merge.RowID{}, err
	}
	return open.GetRowID(), err
}

// findRow returns the row that key shows, or else the last that was deleted or inserted under it, or else zero.
func (r *rowIndex) findRow(key []byte) (id merge.RowID, err error) {
	record, err := r.rows.GetRow(key)
	if err != nil {
		return id, err
	} else if holders := record.ListKeyHolders(); len(holders) > 0 {
		return holders[0], nil
	} else if len(record.ListGenerations()) > 0 {
		id = record.SelectLastRow().GetID()
	}
	// The deletion of a row from another record leaves only an open range under its last key.
	if len(record.Versions) == 0 || !record.Versions[0].HasFlag(merge.FlagRowless) {
		return id, nil
	}
	deletion, isExact := record.Versions[0].GetOrigin(), false
	err = r.view.ScanKeysWithRemovals(r.table.ID, func(birthKey []byte, other *merge.Record) error {
		for row := range other.IterateRows() {
			if !isExact && !bytes.Equal(birthKey, key) && bytes.Equal(row.GetKey(birthKey), key) {
				id, isExact = row.GetID(), row.Versions[0].GetOrigin() == deletion
			}
		}
		return nil
	})
	return id, err
}

// listOtherRows names the other rows that have the key of the named row, and the latest that were inserted under it.
func (r *rowIndex) listOtherRows() (names []RowName, _ error) {
	rows, key := r.view.NewRowReaders(), r.namedRow.GetKey(r.key)
	defer rows.Close()
	record, err := rows.GetRow(r.table.ID, key)
	if err != nil {
		return nil, err
	}
	ids := slices.Clone(record.ListKeyHolders())
	for _, generation := range slices.Backward(record.ListGenerations()) {
		if id := (merge.RowID{Key: string(key), Generation: generation}); len(ids) <= maxOtherRowCount && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for _, id := range ids {
		if id == r.getRowID() || len(names) == maxOtherRowCount {
			continue
		}
		name, err := readRowName(rows, r.table, id)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

func (r *rowIndex) getRowID() merge.RowID {
	return merge.RowID{Key: string(r.key), Generation: r.namedRow.GetGeneration()}
}
