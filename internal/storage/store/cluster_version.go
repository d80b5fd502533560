package store

import (
	"errors"
	"fmt"

	"meshdb/internal/model/commit"
)

// ErrNeedsFinalization reports a request that the cluster version does not allow.
var ErrNeedsFinalization = errors.New("upgrade the servers, and then run `meshdb upgrade finalize` on an administrator")

// clusterVersionEntry is the cluster version of the views with one settings generation.
type clusterVersionEntry struct{ settingsGeneration, version uint64 }

// GetClusterVersion returns the highest version that an administrator has signed in the view's commits, or commit.OldestClusterVersion.
// A commit that is based on the view descends from that record.
func (v *View) GetClusterVersion() (uint64, error) {
	verify, generation := v.Store.options.VerifyClusterVersion, v.GetSettingsGeneration()
	if verify == nil {
		return commit.LatestClusterVersion, nil
	} else if cached := v.Store.clusterVersion.Load(); cached != nil && cached.settingsGeneration == generation {
		return cached.version, nil
	}
	records, err := v.ListSettings(commit.GetImmutablePrefix(commit.ClusterVersionCategory))
	if err != nil {
		return 0, fmt.Errorf("reading the cluster version: %w", err)
	}
	version := uint64(commit.OldestClusterVersion)
	for _, record := range records {
		version = max(version, verify(record))
	}
	v.Store.clusterVersion.Store(&clusterVersionEntry{generation, version})
	return version, nil
}

// GetClusterVersion returns that of the latest view.
func (s *Store) GetClusterVersion() (uint64, error) {
	view := s.AcquireView()
	defer view.Release()
	return view.GetClusterVersion()
}

// RequireClusterVersion returns ErrNeedsFinalization for feature, a noun phrase, if the view's cluster version is below minVersion.
func (v *View) RequireClusterVersion(minVersion uint64, feature string) error {
	version, err := v.GetClusterVersion()
	if err == nil && version < minVersion {
		err = fmt.Errorf("%s needs cluster version %d, and %s is at version %d; %w", feature, minVersion, v.Store.options.Node, version, ErrNeedsFinalization)
	}
	return err
}
