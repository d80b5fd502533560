package store

import (
	"bytes"
	"context"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// maxRestoredBytes bounds the keys and values of one transaction of RestoreLocalRows.
const maxRestoredBytes = 16 << 20

// LocalRowVisitor has the parameters of Transaction.RestoreLocalRow for one table.
type LocalRowVisitor func(key []byte, record *merge.Record, clock causal.Clock) error

// RestoreLocalRows is Transaction.RestoreLocalRow for each row that scanRows visits, in transactions of a bounded size.
func (s *Store) RestoreLocalRows(ctx context.Context, table commit.TableID, scanRows func(LocalRowVisitor) error) error {
	transaction, byteCount := s.Begin(), 0
	defer func() { transaction.Rollback() }()
	commitRows := func() error {
		_, err := transaction.Commit(ctx, CommitOptions{AllowedConflicts: AllConstraintConflicts})
		transaction, byteCount = s.Begin(), 0
		return err
	}
	err := scanRows(func(key []byte, record *merge.Record, clock causal.Clock) error {
		err := transaction.RestoreLocalRow(table, key, record, clock)
		if byteCount += len(key); record != nil {
			for _, version := range record.Versions {
				byteCount += len(version.Value)
			}
		}
		if err != nil || byteCount < maxRestoredBytes {
			return err
		}
		return commitRows()
	})
	if err != nil {
		return err
	}
	return commitRows()
}

// ReplaceLocalRows gives a node-local table exactly the rows that scanRows visits, whatever their clocks. It is not atomic.
func (s *Store) ReplaceLocalRows(ctx context.Context, table commit.TableID, scanRows func(LocalRowVisitor) error) error {
	view := s.AcquireView()
	defer view.Release()
	err := s.RestoreLocalRows(ctx, table, func(visit LocalRowVisitor) error {
		return view.state.ScanPrefix(kv.GetRowSpace(table), nil, func(key, _ []byte) error { return visit(bytes.Clone(key), nil, causal.MaxClock) })
	})
	if err != nil {
		return err
	}
	return s.RestoreLocalRows(ctx, table, func(visit LocalRowVisitor) error {
		return scanRows(func(key []byte, record *merge.Record, _ causal.Clock) error {
			if record == nil {
				return nil
			}
			return visit(key, &merge.Record{Versions: slices.DeleteFunc(slices.Clone(record.Versions), func(version merge.Version) bool {
				return version.Column != commit.PresenceColumn && merge.FindRegister(view.GetCatalog().Tables[table], version.Column.GetOwner()) == nil
			})}, causal.MaxClock)
		})
	})
}

// CopyLocalTables replaces the rows of each node-local table that source has too by those of source.
func (s *Store) CopyLocalTables(ctx context.Context, source *Store) error {
	view, targetView := source.AcquireView(), s.AcquireView()
	defer view.Release()
	defer targetView.Release()
	readers := view.NewRowReaders()
	defer readers.Close()
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if !table.IsLocal || !targetView.isLocalTable(table.ID) {
			continue
		}
		err := s.ReplaceLocalRows(ctx, table.ID, func(visit LocalRowVisitor) error {
			return view.state.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, _ []byte) error {
				record, err := readers.GetRow(table.ID, key)
				if err != nil {
					return err
				}
				return visit(key, record, 0)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
