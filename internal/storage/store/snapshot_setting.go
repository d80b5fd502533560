package store

import (
	"slices"
	"strings"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// RevertKeyPrefix starts the replicated setting that exists while a commit is reverted.
const RevertKeyPrefix = "revert/"

// snapshotKey is the setting of a commit whose rows were written against an older state than its parents, and which
// can therefore follow a revert that its author had not seen. The value lists the heads of that state.
const snapshotKey = "snapshot"

// NewSnapshotSetting returns the setting of a commit whose author saw only heads and their ancestors.
func NewSnapshotSetting(heads []causal.Dot) commit.Setting {
	return commit.Setting{Key: snapshotKey, Value: causal.AppendDots(nil, heads)}
}

// FindSnapshotHeads returns the heads in the NewSnapshotSetting of header, if it has one.
func FindSnapshotHeads(header *commit.Header) (heads []causal.Dot, isFound bool) {
	for _, setting := range header.Settings {
		if setting.Key == snapshotKey {
			return causal.ReadDots(new(wire.NewReader(setting.Value))), true
		}
	}
	return nil, false
}

// recordSnapshot gives the commit a NewSnapshotSetting if a revert was applied, or is in admitted, since its snapshot. A download does not
// say whether it has the effect of one.
func (c *localCommit) recordSnapshot(admitted *admission, current *View) {
	header := &c.commit.Header
	if header.Kind == commit.KindWrite && header.OperationCount > 0 && len(c.options.Settings) == 0 &&
		(c.earlierHeads != nil || c.base.mayLackRevertOf(current) || admitted.countReverts() > 0) {
		heads := c.earlierHeads
		if heads == nil {
			heads = c.base.GetHeads()
		}
		header.Settings = append(slices.DeleteFunc(header.Settings, func(setting commit.Setting) bool { return setting.Key == snapshotKey }),
			NewSnapshotSetting(heads))
	}
}

// mayLackRevertOf reports whether a revert, or a download that can have the effect of one, lies between v and later.
func (v *View) mayLackRevertOf(later *View) bool {
	return v.summary.revertCount != later.summary.revertCount || v.summary.scope != later.summary.scope
}

// countReverts returns how many commits the admission marks as reverted, or unmarks.
func (a *admission) countReverts() (revertCount uint64) {
	for key := range a.Settings {
		if strings.HasPrefix(key, RevertKeyPrefix) {
			revertCount++
		}
	}
	return revertCount
}

// salvageKey is the setting of a commit that a repair has made again under a new ID. Its value is the ID that the commit had first.
const salvageKey = "salvaged"

// AddSalvageSetting returns settings for a commit that replaces original. An earlier repair's setting stays.
func AddSalvageSetting(settings []commit.Setting, original causal.Dot) []commit.Setting {
	if !FindSalvagedCommit(&commit.Header{Settings: settings}).IsZero() {
		return settings
	}
	return append(settings, commit.Setting{Key: salvageKey, Value: causal.AppendDot(nil, original)})
}

// FindSalvagedCommit returns the commit that header replaces, which is the origin of its versions, or the zero Dot.
func FindSalvagedCommit(header *commit.Header) causal.Dot {
	for _, setting := range header.Settings {
		if setting.Key == salvageKey {
			return causal.ReadDot(new(wire.NewReader(setting.Value)))
		}
	}
	return causal.Dot{}
}
