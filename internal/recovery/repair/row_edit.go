package repair

import (
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// targetStore is the replacement while it is built. Store is nil while it is closed.
type targetStore struct {
	*store.Store
	ctx context.Context
}

func (t targetStore) getCoverage() causal.Coverage {
	return t.GetGraph().SelectAll().ToCoverage()
}

// writeRows takes two steps, because a new part of an archive can have the key of a deleted one.
func (t targetStore) writeRows(table commit.TableID, rows map[string]*merge.Record) error {
	if err := t.replaceRows(table, rows); err != nil {
		return err
	}
	return t.editRows(table, slices.Sorted(maps.Keys(rows)), func(key string, row *merge.Record) { row.History.SetInline(rows[key].History.Append(nil)) })
}

// replaceRows gives rows of one table of the target, by key, the versions in rows and no history.
func (t targetStore) replaceRows(id commit.TableID, rows map[string]*merge.Record) error {
	return t.editRows(id, slices.Sorted(maps.Keys(rows)), func(key string, row *merge.Record) {
		row.Versions = append(row.Versions[:0], rows[key].Versions...)
		row.History.Reset()
	})
}

// editRows edits the target's rows at keys, which are sorted, without a commit. It deletes the archive of a row whose history edit resets.
func (t targetStore) editRows(id commit.TableID, keys []string, edit func(key string, row *merge.Record)) error {
	if len(keys) == 0 {
		return nil
	}
	return t.Ingest(t.ctx, store.SourceFunc(func(ingestion *store.Ingestion) error {
		table := ingestion.GetCatalog().Tables[id]
		if table == nil {
			return store.ErrNoChange
		}
		return ingestion.EditRows([]derive.FoldTask{{Table: table, Run: func(updater *derive.RowUpdater) error { return applyRowEdits(updater, keys, edit) }}})
	}))
}

func applyRowEdits(updater *derive.RowUpdater, keys []string, edit func(key string, row *merge.Record)) error {
	for _, key := range keys {
		err := updater.EditRow([]byte(key), func(row *merge.Record) error {
			hadArchive := row.History.HasArchive
			if edit(key, row); row.History.HasArchive || !hadArchive {
				return nil
			}
			return updater.DeleteArchive([]byte(key))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
