package cascade

import (
	"slices"

	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// A merge's tombstone has the node's values. If the branch had cleared a reference before it deleted the row, the parent that the
// tombstone still names must not return for it; see commit.Annotation.ReplacesDeleted.

// addClearedReference reports whether the branch had cleared the reference by key of the row in progress, which is at childKey and
// shows values afterwards. The reference then becomes NULL, unless its parent returns too.
func (r *Restoration) addClearedReference(key *schema.ForeignKey, childKey []byte, values []value.Value) (bool, error) {
	index := slices.IndexFunc(r.row.GetPresence(), func(version merge.Version) bool { return version.IsDeletion() && version.ReplacesDeleted })
	if index < 0 || key.Parent == nil {
		return false, nil
	}
	cleared := slices.Clone(values)
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if column := key.Child.Columns[position]; len(r.row.GetRegister(column.ID)) > 0 {
			return false, nil // a surviving edit has written the reference
		} else if column.IsStored && !column.NotNull {
			cleared[position] = value.Null
		}
	}
	if EncodeReference(key, cleared) != "" {
		return false, nil
	}
	reference := EncodeReference(key, values)
	parentKey, err := r.findSeparatelyDeletedParent(key, reference, r.row.Versions[index])
	if parentKey == nil {
		return false, err
	}
	r.visitor.VisitCandidate(key.Parent, parentKey)
	r.proposals = append(r.proposals, func() error {
		if r.visited[rowID{key.Parent.ID, string(parentKey)}] {
			return nil
		}
		return r.visitor.ReattachChild(key, childKey, reference, cleared)
	})
	return true, nil
}

// findSeparatelyDeletedParent returns the key of a deleted row with the value reference that the merge of deletion deleted for
// another transaction of its branch, or nil.
func (r *Restoration) findSeparatelyDeletedParent(key *schema.ForeignKey, reference string, deletion merge.Version) ([]byte, error) {
	parents := []candidate{{key: []byte(reference)}}
	if !RefersToPrimaryKey(key) {
		found, err := r.searchRows(search{key, searchDeletedParents})
		if err != nil {
			return nil, err
		}
		parents = found.byReference[reference]
	}
	for _, parent := range parents {
		row, err := r.source.GetRow(key.Parent.ID, parent.key)
		if err != nil {
			return nil, err
		}
		if row.IsDeleted() && slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool {
			return version.IsDeletion() && version.Dot == deletion.Dot && version.GetOrigin() != deletion.GetOrigin()
		}) {
			return parent.key, nil
		}
	}
	return nil, nil
}
