package cascade

import (
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// deletionOrder relates a deletion to the drop of a foreign key. Rows that it removed after the drop were no children.
type deletionOrder uint8

const (
	deletedWithKey deletionOrder = iota
	deletedInUnknownOrder
	deletedAfterDrop
)

// orderDeletion returns the earliest order of the deletions of tombstone.
func (r *Restoration) orderDeletion(key *schema.ForeignKey, tombstone *merge.Tombstone) (deletionOrder, error) {
	if len(key.Drops) == 0 {
		return deletedWithKey, nil
	}
	earliest := deletedAfterDrop
	for _, deletion := range tombstone.Causes {
		order := deletedWithKey
		for _, drop := range key.Drops {
			if slices.ContainsFunc(tombstone.Deletions, func(version merge.Version) bool {
				return version.Dot == deletion && version.Clock > merge.MaxMarkerChecksum && version.Clock <= drop.Clock
			}) {
				continue
			}
			if hasSeen, isKnown, err := r.visitor.HasSeenDrop(deletion, drop.Dot); err != nil {
				return order, err
			} else if hasSeen {
				order = deletedAfterDrop
			} else if !isKnown {
				order = max(order, deletedInUnknownOrder)
			}
		}
		earliest = min(earliest, order)
	}
	return earliest, nil
}
