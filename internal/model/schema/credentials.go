package schema

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"meshdb/internal/model/causal"
)

// Accounts are signed settings, of which the later stands. A commit that creates an account or changes its password also has
// a Change, which lists the earlier ones that its author had seen, so that concurrent ones are a Conflict.

var errConcurrentCredentials = errors.New("concurrent commits each created the account or set its password, and only one stands")

// SetCredentials records that its commit creates account or changes its password. It holds nothing of the password. Object is
// random, so that the changes of two nodes do not count as one.
func SetCredentials(account string) Change {
	return Change{Kind: KindSetCredentials, Name: account, Object: ID(rand.Uint64())}
}

func listChangeIDs(changes []appliedChange) (ids []ID) {
	for _, change := range changes {
		ids = append(ids, change.ID)
	}
	return ids
}

func (e *editor) setCredentials(change *Change) {
	isSeen := func(earlier appliedChange) bool { return slices.Contains(change.Dependents, earlier.ID) }
	e.credentials[change.Name] = append(slices.DeleteFunc(slices.Clone(e.credentials[change.Name]), isSeen), appliedChange{change, e.dot})
}

func (s *state) listCredentialConflicts() (conflicts []Conflict) {
	for _, account := range slices.Sorted(maps.Keys(s.credentials)) {
		changes := s.credentials[account]
		if len(changes) < 2 {
			continue
		}
		conflict := newConflict(hashID("credentials", listChangeIDs(changes)), causal.Dot{}, 0, changes[0].Describe(), errConcurrentCredentials)
		for _, change := range changes {
			conflict.ConcurrentCommits = append(conflict.ConcurrentCommits, change.dot)
		}
		conflicts = append(conflicts, conflict)
	}
	return conflicts
}
