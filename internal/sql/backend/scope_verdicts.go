package backend

import (
	"fmt"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file refuses the writes that, by a row's merge.Verdict, involve a row outside the scope.

// loadSnapshotRow returns the row that the transaction's snapshot shows under the primary key in values, or nil.
func (w rowWriter) loadSnapshotRow(table *schema.Table, values []value.Value) (*merge.Row, error) {
	readers := w.source.GetView().NewRowReaders()
	defer readers.Close()
	id, record, err := readers.GetShownRow(table.ID, table.AppendKey(nil, table.Primary, values))
	if err != nil || record == nil {
		return nil, err
	}
	return record.SelectRow(id.Generation), nil
}

// checkFormerDuplicate refuses an update that gives a row the UNIQUE value again that it shared with an outside row at the last download.
func (w rowWriter) checkFormerDuplicate(table *schema.Table, before, after []value.Value) error {
	for _, index := range table.Indexes {
		if before == nil || !index.Unique || w.allowsDuplicates || hasSameKey(table, index, before, after) {
			continue
		}
		row, err := w.loadSnapshotRow(table, before)
		if row == nil {
			return err
		} else if row.FindConflictVerdict(merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}, table.AppendKey(nil, index, after)) != nil {
			return w.source.GetView().CheckFullNode(fmt.Sprintf("a value for key %s.%s that a row outside the scope has taken", table.Name, index.Name))
		}
	}
	return nil
}

// checkOutsideInserts refuses to delete a row that also stands for an insert outside the scope, which the deletion would hide.
func (w rowWriter) checkOutsideInserts(table *schema.Table, before []value.Value) error {
	if !getTransaction(w.ctx).provider.isScoped || !w.source.HasConflicts(table.ID) {
		return nil
	}
	row, err := w.loadSnapshotRow(table, before)
	if row == nil || !row.HasVerdict(merge.VerdictPartial) || !slices.ContainsFunc(row.Verdicts, func(verdict merge.Verdict) bool {
		return verdict.Generation == row.GetGeneration() && verdict.Kind == merge.VerdictConflict && verdict.Conflict.Kind == merge.ConflictUpdate
	}) {
		return err
	}
	return w.source.GetView().CheckFullNode(fmt.Sprintf("deleting a row of table %s whose key was also inserted outside the scope", table.Name))
}
