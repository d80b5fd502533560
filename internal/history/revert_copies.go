package history

import (
	"cmp"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// A copied row is a new row, so the deletion of a copy does not reach the original. This file keeps the revert of a migration from
// silently undoing such a deletion. Applications copy rows without any mark, so each inserted row counts as a possible copy.

// findCopySources returns, by each table that can hold copies, a table whose rows the revert shows again. If it undoes the drop of a
// table, any other can hold copies. If it only returns deleted rows, those in createdTables can; a move between existing tables, such as
// to an archive, is no migration. after is the catalog with the inverse schema changes.
func (c dropCheck) findCopySources(after *schema.Catalog, createdTables []commit.TableID) (map[commit.TableID]*schema.Table, error) {
	sources, tables := map[commit.TableID]*schema.Table{}, derive.ListTables(c.view.GetCatalog())
	var err error
	if len(createdTables) > 0 {
		err = changeset.VisitWrites(c.chunks, func(id commit.TableID, _ []byte, _ causal.Dot, written *merge.Record) {
			if written.HasDeletion() && after.Tables[id].Drop == nil && !slices.Contains(createdTables, id) {
				for _, created := range createdTables {
					sources[created] = after.Tables[id]
				}
			}
		})
	}
	for _, source := range tables {
		for _, table := range tables {
			if source.Drop == nil || after.Tables[source.ID].Drop != nil {
				break
			} else if table != source {
				sources[table.ID] = source
			}
		}
	}
	return sources, err
}

// checkCopyDeletions returns ErrRefused if another commit has deleted a row that the targets inserted into a table of sources.
func (c dropCheck) checkCopyDeletions(sources map[commit.TableID]*schema.Table) (err error) {
	rows := c.view.NewRowReaders()
	defer rows.Close()
	chunks := slices.DeleteFunc(slices.Clone(c.chunks), func(chunk changeset.Chunk) bool { return sources[chunk.Table] == nil })
	visitErr := changeset.VisitWrites(chunks, func(table commit.TableID, key []byte, _ causal.Dot, written *merge.Record) {
		for _, presence := range written.GetPresence() {
			if err != nil || presence.IsDeletion() || presence.IsAffirmation() {
				continue
			}
			var stored *merge.Record
			if source := sources[table]; source.Drop == nil && written.HasCopyMarkOf(source.ID) {
				if _, stored, err = rows.GetShownRow(source.ID, key); stored != nil || err != nil {
					continue // the original is shown without the revert
				}
			}
			if stored, err = rows.GetRow(table, key); err == nil && slices.ContainsFunc(stored.ListDeletionsOf(presence.Generation), func(deletion merge.Version) bool {
				return deletion.GetOwnMove() == nil && !c.targets.contains(deletion.Dot) && !c.targets.contains(deletion.GetOrigin())
			}) {
				err = NewError(ErrRefused, "the revert would restore rows of table %s, and another commit has deleted a row of table %s, which can be a copy of one; "+
					"revert that commit too, and then delete the row again", sources[table].Name, c.view.GetCatalog().Tables[table].Name)
			}
		}
	})
	return cmp.Or(visitErr, err)
}
