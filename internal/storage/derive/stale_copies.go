package derive

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// ListCopySources is schema.Catalog.ListCopySources, but empty if table has no marked copy.
func (s State) ListCopySources(table *schema.Table) []commit.TableID {
	if s.Counts[table.ID].Copies == 0 {
		return nil
	}
	return s.Catalog.ListCopySources(table)
}

// FindStaleCopies adds to suppressed the rows of table that merge.Row.IsStaleCopy selects for one of sources, which it scans.
func (s State) FindStaleCopies(table *schema.Table, sources []commit.TableID, suppressed map[merge.RowID][]string) error {
	var originals, record merge.Record
	for _, id := range sources {
		err := s.ScanPrefix(kv.GetRowSpace(id), nil, func(key, stored []byte) error {
			if merge.IsShownEncoding(stored) && !merge.HasMarksEncoding(stored) {
				return nil
			} else if err := DecodeRow(&originals, &s, id, key, stored, SelectNoValues); err != nil || !originals.HasDeletionWithoutCopy(table.ID) {
				return err
			}
			for _, copyKey := range originals.ListKeys() {
				if err := s.ReadPresence(&record, table.ID, copyKey); err != nil {
					return err
				}
				addStaleCopies(suppressed, record.ListStaleCopies(table, s.Catalog.Tables[id], &originals))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func addStaleCopies(suppressed map[merge.RowID][]string, ids []merge.RowID) {
	for _, id := range ids {
		if _, isListed := suppressed[id]; !isListed {
			suppressed[id] = nil
		}
	}
}

// findStaleCopiesIn is FindStaleCopies for one record of table, and the originals that were inserted under its key.
func (s State) findStaleCopiesIn(table *schema.Table, sources []commit.TableID, record *merge.Record, suppressed map[merge.RowID][]string) error {
	var originals merge.Record
	for _, id := range sources {
		if !record.HasCopyMarkOf(id) {
			continue
		} else if err := s.ReadPresence(&originals, id, record.BirthKey); err != nil {
			return err
		}
		addStaleCopies(suppressed, record.ListStaleCopies(table, s.Catalog.Tables[id], &originals))
	}
	return nil
}

// ListCopyTables returns the tables into which migrations have copied source.
func (s State) ListCopyTables(source *schema.Table) []*schema.Table {
	if source.Drop == nil {
		return nil
	}
	return s.Catalog.ListTablesWithKeyOf(source, func(id commit.TableID) bool { return s.Counts[id].Copies > 0 && s.Catalog.Tables[id].Drop == nil })
}
