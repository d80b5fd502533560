package membership

import (
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
)

// errDifferentCluster reports a chain with another root, as in the records that a detached copy has inherited.
var errDifferentCluster = errors.New("different cluster")

// DescribeRefounding returns the settings that leave founder as the only member of the store, with the present recovery key and cluster version.
// The immutable records stay, and the new cluster ignores them.
func (r *Registry) DescribeRefounding(founder *Identity) (settings []commit.Setting, _ error) {
	view := r.store.AcquireView()
	defer view.Release()
	members, err := r.GetRosterOf(view)
	if err != nil {
		return nil, err
	}
	version, err := view.GetClusterVersion()
	if err != nil {
		return nil, err
	}
	stored, err := view.ListSettings(settingPrefix)
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		settings = append(settings, commit.Setting{Key: key})
	}
	if version > commit.OldestClusterVersion {
		settings = append(settings, founder.SignClusterVersion(version))
	}
	if current := members.findRecoveryKey(); current.PublicKey != "" {
		settings = append(settings, SignRecord(founder, CategoryRecovery, current))
	}
	return settings, err
}
