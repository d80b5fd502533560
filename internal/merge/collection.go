package merge

import (
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// CanCollect reports whether Collect would drop any record of history, which is the row's whole history.
// A tombstone is collected whole or not at all, so that it never yields a mix of last and earlier values.
func (r *Row) CanCollect(history []Supersession, expired causal.Coverage) bool {
	expiredCount := 0
	for index := range history {
		if expired.Covers(history[index].By.Dot) {
			expiredCount++
		}
	}
	return expiredCount > 0 && (expiredCount == len(history) || !r.IsDeleted())
}

// Collect replaces the row's history with the records of history whose commit is not in expired. A
// tombstone becomes a deletion marker. Neither the IDs of the versions nor what the row shows change.
func (r *Row) Collect(history []Supersession, expired causal.Coverage) {
	// Of two concurrent operations that superseded one version, only the first to apply recorded its value.
	dropped := map[commit.Reference]Version{}
	history = slices.DeleteFunc(history, func(record Supersession) bool {
		if !expired.Covers(record.By.Dot) {
			return false
		}
		for _, version := range record.Versions {
			if version.Value != nil {
				dropped[version.GetReference()] = version
			}
		}
		return true
	})
	r.History.Reset()
	for _, record := range history {
		for index := range record.Versions {
			if complete, found := dropped[record.Versions[index].GetReference()]; found {
				record.Versions[index] = complete
			}
		}
		r.History.Add(record)
	}
	if len(history) == 0 && r.IsDeleted() {
		presence := r.GetPresence()
		for index := range presence {
			presence[index].Clock = 0
		}
	}
}
