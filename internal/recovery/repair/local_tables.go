package repair

import (
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// maxRestoredBytes bounds the values of one transaction of restoreLocalTable.
const maxRestoredBytes = 16 << 20

// restoreLocalTables copies the readable rows of the node-local tables, which no commit or peer has, to a new store of the node.
func (r *storeRepair) restoreLocalTables() error {
	if !r.evidence.HasNewBase || r.Branch != nil {
		return nil
	}
	view := r.target.AcquireView()
	defer view.Release()
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if !table.IsLocal || table.Drop != nil {
			continue
		} else if err := r.restoreLocalTable(table); err != nil {
			return err
		}
		r.report.SalvagedLocalTables = append(r.report.SalvagedLocalTables, table.DatabaseName+"."+table.Name)
	}
	return nil
}

func (r *storeRepair) restoreLocalTable(table *schema.Table) error {
	transaction, byteCount := r.target.Begin(), 0
	defer func() { transaction.Rollback() }()
	commitRows := func() error {
		_, err := transaction.Commit(r.ctx, store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
		transaction, byteCount = r.target.Begin(), 0
		return err
	}
	var projection merge.Projection
	err := evidence.ScanLocalRows(r.ctx, r.damaged, table, func(record *merge.Record) error {
		values, err := projection.GetValues(table, record.BirthKey, record.SelectLastRow())
		if err == nil {
			err = transaction.Put(table, values)
		}
		for _, restored := range values {
			byteCount += len(restored)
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
