package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/marking"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// This file gives package marking what it needs to know of the rows that a transaction copies.

func getCopiedSpace(table commit.TableID) kv.Space {
	return kv.Space{Kind: kindCopied, ID: uint64(table)}
}

// MarkCopied records that the row which the transaction has inserted at key is a copy of the row with that key in source.
func (t *Transaction) MarkCopied(table commit.TableID, key []byte, source commit.TableID) {
	t.pending.writes.Set(getCopiedSpace(table), key, kv.EncodeNumbers(uint64(source)))
}

// copyState is the marking.CopyState of a transaction. Its user must close rows.
type copyState struct {
	*Transaction
	rows RowReaders
}

func (t *Transaction) newCopyState() copyState { return copyState{t, RowReaders{View: t.view}} }

func (s *copyState) GetRecord(table commit.TableID, birthKey []byte) (*merge.Record, error) {
	return s.rows.GetRow(table, birthKey)
}

func (s *copyState) GetShownRow(table commit.TableID, presentKey []byte) (merge.RowID, *merge.Record, error) {
	return s.rows.GetShownRow(table, presentKey)
}

func (s *copyState) CountRows(table commit.TableID) (rowCount, copyCount int64) {
	counts := s.view.GetTableCounts(table)
	return counts.Rows, counts.Copies
}

func (s *copyState) CopiesInto(table commit.TableID) bool {
	return slices.Contains(s.pending.writes.ListSpaces(kindCopied), getCopiedSpace(table))
}

func (s *copyState) CreatesTable(table commit.TableID) bool {
	return slices.ContainsFunc(s.pending.changes, func(change schema.Change) bool { return change.Kind == schema.KindCreateTable && change.Table == table })
}

func (s *copyState) DeletesAllRows(table commit.TableID) bool {
	if !s.pending.writes.HasEntries(kv.GetRowSpace(table)) {
		return false
	}
	deletionCount := int64(0)
	for _, values := range s.pending.writes.Iterate(kv.GetRowSpace(table)) {
		if values == nil {
			deletionCount++
		}
	}
	return deletionCount >= s.view.GetTableCounts(table).Rows
}

func (s *copyState) FindCopySource(table commit.TableID, key []byte) commit.TableID {
	if source, _ := s.pending.writes.Get(getCopiedSpace(table), key); source != nil {
		return commit.TableID(binary.BigEndian.Uint64(source))
	}
	return 0
}

// deleteStaleCopies applies marking.DeleteStaleCopies for each table whose drop the transaction undoes.
func (t *Transaction) deleteStaleCopies(kind commit.Kind) error {
	if len(t.pending.changes) == 0 {
		return nil
	}
	after, state := t.GetCatalog(), t.newCopyState()
	defer state.rows.Close()
	for _, table := range derive.ListTables(t.view.GetCatalog()) {
		sources := slices.DeleteFunc(t.view.state.ListCopySources(table), func(id commit.TableID) bool { return after.Tables[id].Drop != nil })
		if len(sources) == 0 || after.Tables[table.ID].Drop != nil {
			continue
		}
		copies := map[merge.RowID][]string{}
		if err := t.view.state.FindStaleCopies(table, sources, copies); err != nil {
			return err
		}
		deletions, operationCount, err := marking.DeleteStaleCopies(&state, table, slices.SortedFunc(maps.Keys(copies), merge.RowID.Compare), kind, t.pending.operations)
		if operationCount > 0 {
			err = t.AddOperations(deletions, operationCount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
