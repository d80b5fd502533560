package cascade

import (
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// visitOlderReferences is visitChildren for each referenced value, other than those in visited, that one of the concurrent deletions of
// the row in progress removed. The children get the reference to restored, that row's values.
func (r *Restoration) visitOlderReferences(key *schema.ForeignKey, parentKey []byte, visited []string, restored []value.Value) error {
	if RefersToPrimaryKey(key) || len(listDeleters(&r.row)) < 2 {
		return nil
	}
	deletions, err := r.groupDeletionsByReference(key, parentKey)
	if err != nil {
		return err
	}
	defer func(whole merge.Tombstone) { r.tombstone = whole }(r.tombstone)
	for _, reference := range slices.Sorted(maps.Keys(deletions)) {
		if slices.Contains(visited, reference) {
			continue
		}
		// The other deletions can have removed another row that had the value.
		r.tombstone.Deletions, r.tombstone.OriginalDeletions = deletions[reference], nil
		if err := r.visitChildren(key, parentKey, reference, computeEditedReference(key, restored)); err != nil {
			return err
		}
	}
	return nil
}

// groupDeletionsByReference returns the tombstone's Deletions by the referenced value that each removed.
func (r *Restoration) groupDeletionsByReference(key *schema.ForeignKey, parentKey []byte) (map[string][]causal.Dot, error) {
	timeline, err := r.readTimeline(key.Parent, parentKey, &r.row)
	if err != nil {
		return nil, err
	}
	deletions := map[string][]causal.Dot{}
	for pair := range slices.Chunk(r.tombstone.Deletions, 2) {
		removed, single := timeline.ReadRemovedRow(pair[0]), r.tombstone
		single.Last.Versions = slices.Clone(single.Last.Versions)
		for index, last := range single.Last.Versions {
			if register := removed.GetRegister(last.Column); len(register) > 0 && register[0].Generation == last.Generation {
				single.Last.Versions[index] = register[0]
			}
		}
		values, err := new(tombstoneReader).getLastValues(key.Parent, parentKey, &r.row, &single)
		if err != nil {
			return nil, err
		}
		reference := EncodeReferenced(key, values)
		deletions[reference] = append(deletions[reference], pair...)
	}
	return deletions, nil
}
