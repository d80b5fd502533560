package cascade

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A deletion can have set the reference of a row to NULL that was deleted afterwards. The search for detached children reads only
// shown rows, so such a row gets its reference back when it returns, if that parent has returned before it or with it.

// addReturnedReferences adds the references of the row in progress, which is at childKey and shows values afterwards.
func (r *Restoration) addReturnedReferences(table *schema.Table, childKey []byte, values []value.Value) error {
	for _, key := range table.ForeignKeys {
		position := findNullPosition(key, values)
		if key.Parent == nil || position < 0 || len(r.row.GetRegister(table.Columns[position].ID)) > 0 {
			continue
		}
		timeline, err := r.readTimeline(table, childKey, &r.row)
		if err != nil {
			return err
		}
		var detachment merge.Detachment
		for pair := range slices.Chunk(r.tombstone.Deletions, 2) {
			timeline.TraceDetachment(&detachment, timeline.ReadLastRow(pair[0]).GetRegister(table.Columns[position].ID))
		}
		prior := replaceReference(key, values, &detachment.Prior)
		if reference := EncodeReference(key, prior); reference != "" {
			r.proposals = append(r.proposals, func() error {
				if hasReturned, err := r.hasParentReturned(key, reference, detachment.Writers); err != nil || !hasReturned {
					return err
				}
				return r.visitor.ReattachChild(key, childKey, "", prior)
			})
		}
	}
	return nil
}

// ReadPriorValues returns child, the values of the shown row of timeline, with the reference by key that its NULL has cleared, if that is retained.
func ReadPriorValues(key *schema.ForeignKey, child []value.Value, timeline *merge.Timeline) []value.Value {
	var detachment merge.Detachment
	if position := findNullPosition(key, child); position >= 0 {
		timeline.TraceDetachment(&detachment, timeline.GetRow().GetRegister(key.Child.Columns[position].ID))
	}
	return replaceReference(key, child, &detachment.Prior)
}

// hasParentReturned reports whether a row with the value reference, which all of deletions removed, is shown or restored.
func (r *Restoration) hasParentReturned(key *schema.ForeignKey, reference string, deletions []causal.Dot) (bool, error) {
	parentKeys := [][]byte{[]byte(reference)}
	if !RefersToPrimaryKey(key) {
		found, err := r.searchRows(search{key, searchDeletedParents})
		if parentKeys = nil; err != nil {
			return false, err
		}
		// A row that returns with a surviving edit can have another value.
		for _, parent := range found.byReference[reference] {
			if r.restored[restoredValue{key, reference}] {
				parentKeys = append(parentKeys, parent.key)
			}
		}
		if err := r.source.FindRows(key.Parent, key.ParentIndex, []byte(reference), func(parentKey []byte) error {
			parentKeys = append(parentKeys, bytes.Clone(parentKey))
			return nil
		}); err != nil {
			return false, err
		}
	}
	for _, parentKey := range parentKeys {
		row, err := r.source.GetRow(key.Parent.ID, parentKey)
		if err != nil {
			return false, err
		} else if !row.IsVisible() && (!row.IsDeleted() || !r.visited[rowID{key.Parent.ID, string(parentKey)}]) {
			continue
		}
		timeline, err := r.readTimeline(key.Parent, parentKey, row)
		if err != nil {
			return false, err
		}
		if !slices.ContainsFunc(deletions, func(deletion causal.Dot) bool {
			removed := timeline.ReadRemovedRow(deletion)
			isRespelling := slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return version.Dot == deletion && !version.IsDeletion() })
			return !removed.IsShown() || isRespelling || removed.GetIdentity(parentKey) != row.GetIdentity(parentKey)
		}) {
			r.visitor.VisitCandidate(key.Parent, parentKey)
			return true, nil
		}
	}
	return false, nil
}
