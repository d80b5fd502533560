package repair

import (
	"fmt"
	"strings"

	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// maxRestoredBytes bounds the values of one transaction of restoreLocalTable.
const maxRestoredBytes = 16 << 20

// restoreLocalTables copies the readable rows of the node-local tables, which no commit or peer has, to a new store of the node.
// A clone gets only the changes that the rollback of its write-ahead log has discarded.
func (r *storeRepair) restoreLocalTables() (err error) {
	if r.Branch != nil || !r.evidence.HasNewBase && r.rollback == nil {
		return nil
	}
	files, rollback := r.damaged, r.rollback
	if r.evidence.HasNewBase {
		rollback = nil
	} else if files, err = r.damaged.FindFilesBefore(*rollback); err != nil {
		return err
	}
	view := r.target.AcquireView()
	defer view.Release()
	if err := r.checkLocalTables(view.GetCatalog(), files); err != nil {
		return err
	}
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if !table.IsLocal {
			continue
		} else if err := r.restoreLocalTable(table, files, rollback); err != nil {
			return err
		} else if table.Drop == nil {
			r.report.SalvagedLocalTables = append(r.report.SalvagedLocalTables, table.DatabaseName+"."+table.Name)
		}
	}
	return nil
}

// missingLocalTablesError is an ErrNeedsPeer with the names of node-local tables.
type missingLocalTablesError []string

func (e missingLocalTablesError) Error() string {
	return "the rows of the node-local table " + strings.Join(e, ", ") + " depend on schema commits that only other nodes hold"
}

func (missingLocalTablesError) Is(target error) bool { return target == ErrNeedsPeer }

// checkLocalTables refuses, or under IsOffline reports, the node-local tables that have rows in files and that catalog has no definition for.
func (r *storeRepair) checkLocalTables(catalog *schema.Catalog, files damage.Directory) error {
	tables, damagedCatalog, err := evidence.ListLocalTables(r.ctx, files)
	if err != nil {
		return err
	}
	for _, id := range tables {
		switch table, original := catalog.Tables[id], damagedCatalog.Tables[id]; {
		case table != nil:
		case original != nil:
			r.report.LostLocalTables = append(r.report.LostLocalTables, original.DatabaseName+"."+original.Name)
		default:
			r.report.LostLocalTables = append(r.report.LostLocalTables, fmt.Sprintf("with the ID %016x", uint64(id)))
		}
	}
	if len(r.report.LostLocalTables) > 0 && !r.IsOffline {
		return missingLocalTablesError(r.report.LostLocalTables)
	}
	return nil
}

func (r *storeRepair) restoreLocalTable(table *schema.Table, files damage.Directory, rollback *damage.Finding) error {
	transaction, byteCount := r.target.Begin(), 0
	defer func() { transaction.Rollback() }()
	commitRows := func() error {
		_, err := transaction.Commit(r.ctx, store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts})
		transaction, byteCount = r.target.Begin(), 0
		return err
	}
	err := evidence.ScanLocalRows(r.ctx, files, table, rollback, func(row evidence.LocalRowState) error {
		err := transaction.RestoreLocalRow(table.ID, row.Key, row.Record, row.Clock)
		if byteCount += len(row.Key); row.Record != nil {
			for _, version := range row.Record.Versions {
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
