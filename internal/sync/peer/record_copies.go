package peer

import (
	"cmp"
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
	if err == nil && len(members.missingCopies) > 0 {
		_, err = n.commitSettings(n.lifetime, n.identity.GetName(), "Copy the existing enrolments and revocations", members.missingCopies...)
	}
	return err
}
