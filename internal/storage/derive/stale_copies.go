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

// FindStaleCopies adds to keys those of the rows of table that merge.Row.IsStaleCopy selects for one of sources, which it scans.
func (s State) FindStaleCopies(table *schema.Table, sources []commit.TableID, keys map[string][]string) error {
	var original, row merge.Row
	for _, id := range sources {
		err := s.ScanPrefix(kv.GetRowSpace(id), nil, func(key, stored []byte) error {
			if merge.IsShownEncoding(stored) {
				return nil
			} else if err := DecodeRow(&original, &s, id, key, stored, SelectNoValues); err != nil || !original.HasDeletionWithoutCopy(table.ID) {
				return err
			}
			err := s.ReadPresence(&row, table.ID, key)
			if _, isListed := keys[string(key)]; err == nil && !isListed && row.IsStaleCopy(table, s.Catalog.Tables[id], &original) {
				keys[string(key)] = nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isStaleCopy is merge.Row.IsStaleCopy for row, which table has at key, and any of sources.
func (s State) isStaleCopy(table *schema.Table, sources []commit.TableID, key []byte, row *merge.Row) (bool, error) {
	var original merge.Row
	for _, id := range sources {
		if !row.HasCopyMarkOf(id) {
			continue
		} else if err := s.ReadPresence(&original, id, key); err != nil || row.IsStaleCopy(table, s.Catalog.Tables[id], &original) {
			return err == nil, err
		}
	}
	return false, nil
}

// ListCopyTables returns the tables into which migrations have copied source.
func (s State) ListCopyTables(source *schema.Table) []*schema.Table {
	if source.Drop == nil {
		return nil
	}
	return s.Catalog.ListTablesWithKeyOf(source, func(id commit.TableID) bool { return s.Counts[id].Copies > 0 && s.Catalog.Tables[id].Drop == nil })
}
