package cascade

import (
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// visitChildrenOfCopies follows the return of original as restored. If a key update of format 2 or 3 had deleted it, its children belonged to
// the copy since. Each that was deleted with that copy gets a delete conflict, and each that was detached is attached to restored.
func (r *Restoration) visitChildrenOfCopies(original *DeletedRow, restored *Parent) error {
	if !slices.ContainsFunc(original.Tombstone.Deletions, func(deletion merge.Version) bool { return deletion.HasMovedRow(original.ID.Generation) }) {
		return nil
	}
	copies, err := r.indexDeletedCopies(original.Table)
	if err != nil {
		return err
	}
	for _, id := range copies[merge.GetDefaultIdentity([]byte(original.ID.Key), original.ID.Generation)] {
		copied, err := r.loadRow(original.Table, id)
		if err != nil {
			return err
		}
		parent, err := copied.describeAsParent()
		if err != nil {
			return err
		}
		parent.Parent, parent.isCopy = restored, true
		if err := r.visitChildren(original.Table, parent); err != nil {
			return err
		}
	}
	return nil
}

// indexDeletedCopies returns the deleted rows that such key updates had inserted in table, by each default identity that they had before.
func (r *Restoration) indexDeletedCopies(table *schema.Table) (map[uint32][]merge.RowID, error) {
	if copies := r.deletedCopies[table]; copies != nil {
		return copies, nil
	}
	copies := map[uint32][]merge.RowID{}
	r.deletedCopies[table] = copies
	return copies, r.scanDeletedRows(table, r.selectKeysWithRemovals(table), func(last *merge.Row, tombstone *merge.Tombstone) error {
		for _, source := range tombstone.ListMoveSources() {
			copies[source] = append(copies[source], last.GetID())
		}
		return nil
	}, nil)
}
