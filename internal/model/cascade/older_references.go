package cascade

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
)

// isRemovedUnderOtherValue reports whether child, which had reference, was written only by deletions that removed the row in progress
// with another referenced value. It then belonged to another row.
func (r *Restoration) isRemovedUnderOtherValue(reference string, child *candidate) bool {
	deletions := r.deletionsByReference[reference]
	return deletions != nil && !child.hasWriterAmong(deletions) && !child.hasWriterAmong(r.tombstone.OriginalDeletions)
}

// groupDeletionsByReference returns the tombstone's Deletions by the referenced value that each removed, or nil if that cannot differ.
func (r *Restoration) groupDeletionsByReference(key *schema.ForeignKey, parentKey []byte) (map[string][]causal.Dot, error) {
	if RefersToPrimaryKey(key) || len(listDeleters(&r.row)) < 2 {
		return nil, nil
	}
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

// excludeReferenceOfOtherParent gives reference, which a surviving edit wrote to the row in progress at parentKey, an empty entry in
// deletionsByReference if a deletion of that row also removed another parent with that value. Its children were that parent's.
func (r *Restoration) excludeReferenceOfOtherParent(key *schema.ForeignKey, parentKey []byte, reference string) error {
	if reference == "" || !key.RefersToUniqueKey() || r.deletionsByReference[reference] != nil {
		return nil
	}
	found, err := r.searchRows(search{key, searchDeletedParents})
	if err != nil {
		return err
	}
	for _, other := range found.byReference[reference] {
		if !other.isMoved && !slices.Equal(other.key, parentKey) && other.hasWriterAmong(r.tombstone.Deletions) {
			if r.deletionsByReference == nil {
				r.deletionsByReference = map[string][]causal.Dot{}
			}
			r.deletionsByReference[reference] = []causal.Dot{}
			r.visitor.VisitCandidate(key.Parent, other.key)
		}
	}
	return nil
}
