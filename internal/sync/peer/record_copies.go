package peer

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
)

// Any member can overwrite an enrolment's setting, or a revocation of format 1. Each therefore has an immutable copy.
// An enrolment's copy counts only while its own setting is invalid, since a join that starts over must replace it.

const categoryEnrolment = "enrolment"

var enrolmentCopyPrefix = commit.GetImmutablePrefix(categoryEnrolment)

func (m *membership) listMissingCopies(settings map[string][]byte) (missing []commit.Setting) {
	for text, record := range m.records {
		category := categoryEnrolment
		if record.revocation != nil {
			category = categoryRevocation
		} else if record.enrolment == nil {
			continue
		}
		if copied := commit.NewImmutableSetting(category, []byte(text.value)); settings[copied.Key] == nil {
			missing = append(missing, copied)
		}
	}
	slices.SortFunc(missing, func(left, right commit.Setting) int { return cmp.Compare(left.Key, right.Key) })
	return missing
}

// commitMissingCopies copies the records of format 1. Only administrators do, or each upgraded laptop would copy them all.
func (n *Network) commitMissingCopies() error {
	n.inheritance.mutex.Lock()
	defer n.inheritance.mutex.Unlock()
	members, err := n.getMembershipAsAdministrator()
	if err != nil || members == n.inheritance.copiedMembership {
		return err
	}
	view := n.store.AcquireView()
	copies, enrolmentsErr := view.ListSettings(enrolmentCopyPrefix)
	revocations, revocationsErr := view.ListSettings(commit.GetImmutablePrefix(categoryRevocation))
	view.Release()
	maps.Copy(copies, revocations)
	err = errors.Join(enrolmentsErr, revocationsErr)
	if missing := members.listMissingCopies(copies); err == nil && len(missing) > 0 {
		_, err = n.commitSettings(n.lifetime, n.identity.GetName(), "Copy the existing enrolments and revocations", missing...)
	}
	if err == nil {
		n.inheritance.copiedMembership = members
	}
	return err
}
