package cascade

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// removalID names a key and a commit that can have removed a row from it.
type removalID struct {
	rowID
	deletion causal.Dot
}

// hasDisplacedAncestor reports whether the deletion of child, whose parent by key is the row in progress at parentKey, also removed
// another ancestor of it whose key a later row has taken.
func (r *Restoration) hasDisplacedAncestor(key *schema.ForeignKey, parentKey []byte, child candidate) (bool, error) {
	if !slices.ContainsFunc(key.Child.ForeignKeys, func(other *schema.ForeignKey) bool { return other != key }) {
		return false, nil
	}
	deletion, start := child.writers[0], rowID{key.Child.ID, string(child.key)}
	isQueued := map[rowID]bool{start: true, {key.Parent.ID, string(parentKey)}: true}
	for queue := []rowID{start}; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		table, rowKey := r.source.GetCatalog().Tables[id.table], []byte(id.key)
		row, err := r.source.GetRow(id.table, rowKey)
		if err != nil {
			return false, err
		}
		isDeleted := slices.Contains(listDeleters(row), deletion)
		// The children of a row that moved concurrently follow it to its new key.
		if !isDeleted && row.GetGeneration() == 0 || row.HasCompetingMoves() {
			continue
		}
		timeline, err := r.readTimeline(table, rowKey, row)
		if err != nil {
			return false, err
		} else if !isDeleted {
			previous, _ := timeline.ListPreviousRows(table, rowKey)
			if slices.ContainsFunc(previous, func(removed *merge.PreviousRow) bool { return slices.Contains(removed.Deletions, deletion) }) {
				r.visitor.VisitCandidate(table, rowKey)
				return true, nil
			}
			continue
		}
		values, err := ReadLastValues(table, rowKey, timeline)
		if err != nil {
			return false, err
		}
		for _, foreignKey := range table.ForeignKeys {
			if reference := EncodeReference(foreignKey, values); reference != "" && RefersToPrimaryKey(foreignKey) {
				if parent := (rowID{foreignKey.Parent.ID, reference}); !isQueued[parent] && !r.undisplaced[removalID{parent, deletion}] {
					isQueued[parent], queue = true, append(queue, parent)
				}
			}
		}
	}
	for id := range isQueued {
		r.undisplaced[removalID{id, deletion}] = true
	}
	return false, nil
}
