package repair

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/base/terminal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// restoreLocalTables copies the readable rows of the node-local tables, which no commit or peer has, to a new store.
// A clone gets only the changes that the rollback of its write-ahead log has discarded.
func (r *storeRepair) restoreLocalTables() (err error) {
	if !r.evidence.HasNewBase && r.rollback == nil {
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
	tablesWithRows, damagedCatalog, err := evidence.ListLocalTables(r.ctx, files)
	if err != nil {
		return err
	} else if err := r.checkLocalTables(view.GetCatalog(), damagedCatalog, tablesWithRows); err != nil {
		return err
	}
	for _, table := range derive.ListTables(view.GetCatalog()) {
		// A table that the node created after the branch keeps the node's rows, as in a refresh.
		if !table.IsLocal || r.Branch != nil && damagedCatalog.Tables[table.ID] == nil && !slices.Contains(tablesWithRows, table.ID) {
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

// checkLocalTables refuses, or under IsOffline reports, those of tablesWithRows that catalog has no definition for.
func (r *storeRepair) checkLocalTables(catalog, damagedCatalog *schema.Catalog, tablesWithRows []commit.TableID) error {
	for _, id := range tablesWithRows {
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

// restoreLocalTable first removes from a branch's table the rows of the node, of which its new store is a copy.
func (r *storeRepair) restoreLocalTable(table *schema.Table, files damage.Directory, rollback *damage.Finding) error {
	restoreRows := r.target.RestoreLocalRows
	if r.Branch != nil {
		restoreRows = r.target.ReplaceLocalRows
	}
	scan := evidence.LocalRowScan{Directory: files, Rollback: rollback, Unreadable: r.unreadable}
	return restoreRows(r.ctx, table.ID, func(visit store.LocalRowVisitor) error {
		loss, err := evidence.ScanLocalRows(r.ctx, scan, table, func(row evidence.LocalRowState) error { return visit(row.Key, row.Record, row.Clock) })
		if loss.UncertainRowCount > 0 && table.Drop == nil {
			r.report.addPartialResult("%s of the node-local table %s.%s can be outdated or deleted", terminal.FormatCount(loss.UncertainRowCount, "row"), table.DatabaseName, table.Name)
		} else if table.Drop == nil && loss.HasDestroyedRows {
			r.report.addPartialResult("the node-local table %s.%s can lack rows that a damaged file held", table.DatabaseName, table.Name)
		}
		return err
	})
}
