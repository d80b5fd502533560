package merge

import (
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// Tombstone is the content of a deleted row.
type Tombstone struct {
	// Deletions lists the commits that keep the row deleted, and the deletions that those superseded.
	Deletions []causal.Dot
	// Last holds the row's presence, and for each column the last version that the deletions removed.
	Last Row
	// IsComplete is false if garbage collection may have removed a version of Last.
	IsComplete bool
	// overwritten holds the versions that a commit other than the deletions superseded.
	overwritten map[commit.Reference]bool
}

// GetTombstone returns the content of the row, which is deleted.
func (t *Timeline) GetTombstone() Tombstone {
	tombstone := Tombstone{Deletions: t.row.ListDeletions(), IsComplete: true}
	var removed []Version
	for next := 0; next < len(tombstone.Deletions); next++ {
		record := t.findRecord(tombstone.Deletions[next])
		if record == nil {
			tombstone.IsComplete = false
			continue
		}
		versions, isComplete := t.appendCompleted(nil, record)
		tombstone.IsComplete = tombstone.IsComplete && isComplete
		removed = slices.Grow(removed, len(versions))
		for _, version := range versions {
			if version.Column != commit.PresenceColumn {
				removed = append(removed, version)
			} else if version.isEffectiveDeletion() && !slices.Contains(tombstone.Deletions, version.Dot) {
				tombstone.Deletions = append(tombstone.Deletions, version.Dot)
			}
		}
	}
	tombstone.overwritten = t.collectReferences(func(by causal.Dot) bool { return !slices.Contains(tombstone.Deletions, by) })
	sortVersions(removed)
	last := slices.Grow(slices.Clone(t.row.GetPresence()), len(removed))
	for _, version := range removed {
		// One deletion can have removed an edit, and a concurrent one the value before that edit.
		if previous := &last[len(last)-1]; previous.Column != version.Column {
			last = append(last, version)
		} else if tombstone.overwritten[previous.GetReference()] && !tombstone.overwritten[version.GetReference()] {
			*previous = version
		}
	}
	tombstone.Last.Versions = last
	return tombstone
}
