package membership

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
)

// Any member can overwrite an enrolment's setting, or a revocation of format 1. Each therefore has an immutable copy.
// An enrolment's copy counts only while its own setting is invalid, since a join that starts over must replace it.

const categoryEnrolment = "enrolment"

var enrolmentCopyPrefix = commit.GetImmutablePrefix(categoryEnrolment)

func (m *Roster) listMissingCopies(settings map[string][]byte) (missing []commit.Setting) {
	for text, record := range m.records {
		category := categoryEnrolment
		if record.revocation != nil {
			category = CategoryRevocation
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

// CommitMissingCopies copies the records of format 1. Only administrators do, or each upgraded laptop would copy them all.
func (r *Registry) CommitMissingCopies(ctx context.Context) error {
	r.copyMutex.Lock()
	defer r.copyMutex.Unlock()
	members, err := r.GetRosterAsAdministrator()
	if err != nil || members == r.copiedRoster {
		return err
	}
	view := r.store.AcquireView()
	copies, enrolmentsErr := view.ListSettings(enrolmentCopyPrefix)
	revocations, revocationsErr := view.ListSettings(commit.GetImmutablePrefix(CategoryRevocation))
	view.Release()
	maps.Copy(copies, revocations)
	err = errors.Join(enrolmentsErr, revocationsErr)
	if missing := members.listMissingCopies(copies); err == nil && len(missing) > 0 {
		_, err = r.CommitSettings(ctx, r.identity.GetName(), "Copy the existing enrolments and revocations", missing...)
	}
	if err == nil {
		r.copiedRoster = members
	}
	return err
}
