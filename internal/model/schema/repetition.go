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
	// replacements has a commit for each Change.Replaces, and seenReplacements is the union of the drops' Change.SeenReplacements.
	replacements     []appliedChange
	seenReplacements []ID
}

func (e *editor) countRepetition(change appliedChange) {
	if change.getCreatedObject() != 0 {
		counted := e.repetitions[change.ID]
		counted.last, counted.count = change, counted.count+1
		if change.Replaces != 0 && !slices.ContainsFunc(counted.replacements, func(other appliedChange) bool { return other.Replaces == change.Replaces }) {
			counted.replacements = append(slices.Clip(counted.replacements), change)
		}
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
		} else if unseen := counted.findUnseenReplacement(); unseen != nil && s.isLiveMember(unseen.Change) {
			conflicts = append(conflicts, newConflict(hashID("replacement", id), unseen.dot, unseen.Table, unseen.Describe(),
				newError(ErrConcurrentChange, "another node created and dropped an equal object in another order of migrations; this one stays")))
		}
	}
	return conflicts
}
