package schema

import (
	"maps"
	"slices"
)

// The same change on two nodes counts once, so reverting one of them removes what the other added. A revert says how many
// repetitions its author had seen, and any further one is a Conflict.

// Reverted identifies the change that a drop undoes.
type Reverted struct {
	Change    ID
	SeenCount int
}

// repetition is the commits that made one change.
type repetition struct {
	last                 appliedChange
	count, revertedCount int
}

func (e *editor) countRepetition(change appliedChange) {
	if change.getCreatedObject() != 0 {
		counted := e.repetitions[change.ID]
		counted.last, counted.count = change, counted.count+1
		e.repetitions[change.ID] = counted
	} else if counted, exists := e.repetitions[change.Reverted.Change]; exists {
		counted.revertedCount += change.Reverted.SeenCount
		e.repetitions[change.Reverted.Change] = counted
	}
}

func (s *state) listRepetitionConflicts() (conflicts []Conflict) {
	for _, id := range slices.Sorted(maps.Keys(s.repetitions)) {
		if counted := s.repetitions[id]; counted.revertedCount > 0 && counted.count > counted.revertedCount {
			conflicts = append(conflicts, newConflict(hashID("repetition", id), counted.last.dot, counted.last.Table, counted.last.Describe(),
				newError(ErrConcurrentChange, "the same change of another node was reverted")))
		}
	}
	return conflicts
}
