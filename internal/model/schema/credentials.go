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

// ReportVoidPassword records that a change of account's password by its owner, whose state has digest, has lost to another. It replaces no
// change, and so conflicts with the last. The reports of two nodes count as one.
func ReportVoidPassword(account, digest string) Change {
	return Change{Kind: KindSetCredentials, Name: account, TargetName: digest, Object: hashID("void password", digest)}
}

func (c *Change) isPasswordReport() bool { return c.Kind == KindSetCredentials && c.TargetName != "" }

func listChangeIDs(changes []appliedChange) (ids []ID) {
	for _, change := range changes {
		ids = append(ids, change.ID)
	}
	return ids
}

// RecordRevocation records that its commit revokes a member that can have signed account changes.
func RecordRevocation(member string) Change {
	return Change{Kind: KindRecordRevocation, Name: member, Object: ID(rand.Uint64())}
}

// replacedConflict is a conflict over credentials that later changes have replaced. A revocation voids the signed records of
// some concurrent changes, and the catalog cannot tell which. So the conflict is open while one can have voided each replacement.
type replacedConflict struct {
	changes, replacements []appliedChange
}

// completeCredentialChange sets what the author of a change of KindSetCredentials or KindRecordRevocation has seen.
func (s *state) completeCredentialChange(change *Change) {
	if change.isPasswordReport() {
		return
	} else if change.Kind == KindSetCredentials {
		change.Dependents, change.SeenChanges = listChangeIDs(s.credentials[change.Name]), listChangeIDs(s.revocations)
	}
	for _, replaced := range s.replacedConflicts {
		if change.Kind == KindRecordRevocation {
			change.Dependents = append(change.Dependents, listChangeIDs(replaced.replacements)...)
		} else if replaced.changes[0].Name == change.Name {
			change.Dependents = append(change.Dependents, listChangeIDs(replaced.changes)...)
		}
	}
}

func (e *editor) setCredentials(change *Change) {
	isSeen := func(earlier appliedChange) bool { return slices.Contains(change.Dependents, earlier.ID) }
	isUnseen := func(earlier appliedChange) bool { return !isSeen(earlier) }
	applied, current := appliedChange{change, e.dot}, e.credentials[change.Name]
	e.credentials[change.Name], e.replacedConflicts = append(slices.DeleteFunc(slices.Clone(current), isSeen), applied), slices.Clone(e.replacedConflicts)
	if seen := slices.DeleteFunc(slices.Clone(current), isUnseen); len(seen) > 1 {
		e.replacedConflicts = append(e.replacedConflicts, replacedConflict{changes: seen})
	}
	for index, replaced := range e.replacedConflicts {
		if !slices.ContainsFunc(replaced.changes, isUnseen) {
			e.replacedConflicts[index].replacements = append(slices.Clip(replaced.replacements), applied)
		}
	}
}

// isOrderedWithRevocations reports whether change precedes or follows each revocation, none of which can then have voided it.
func (s *state) isOrderedWithRevocations(change appliedChange) bool {
	return !slices.ContainsFunc(s.revocations, func(revocation appliedChange) bool {
		return !slices.Contains(revocation.Dependents, change.ID) && !slices.Contains(change.SeenChanges, revocation.ID)
	})
}

func (s *state) listCredentialConflicts() (conflicts []Conflict) {
	addConflict := func(changes []appliedChange) {
		conflict := newConflict(hashID("credentials", listChangeIDs(changes)), causal.Dot{}, 0, changes[0].Describe(), errConcurrentCredentials)
		for _, change := range changes {
			conflict.ConcurrentCommits = append(conflict.ConcurrentCommits, change.dot)
		}
		conflicts = append(conflicts, conflict)
	}
	for _, account := range slices.Sorted(maps.Keys(s.credentials)) {
		if len(s.credentials[account]) > 1 {
			addConflict(s.credentials[account])
		}
	}
	for _, replaced := range s.replacedConflicts {
		if !slices.ContainsFunc(replaced.replacements, s.isOrderedWithRevocations) {
			addConflict(replaced.changes)
		}
	}
	return conflicts
}
