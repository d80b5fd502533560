package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ErrOutdatedServers reports a finalization that would cut servers off.
var ErrOutdatedServers = errors.New("servers still run the previous release, or have reported none")

// UpgradeStatus is the progress of a cluster's upgrade to this release.
type UpgradeStatus struct {
	ClusterVersion uint64 `json:"cluster_version"`
	// LatestVersion is the highest cluster version that this build supports.
	LatestVersion   uint64   `json:"latest_version"`
	OutdatedMembers []Member `json:"outdated_members"`
}

// Finalization is the result of FinalizeUpgrade. Commit is zero if the cluster was at the latest version already.
type Finalization struct {
	UpgradeStatus
	Commit causal.Dot `json:"commit,omitzero"`
}

// GetUpgradeStatus returns the UpgradeStatus, as far as this node knows it.
func (n *Network) GetUpgradeStatus() (UpgradeStatus, error) {
	version, versionErr := n.store.GetClusterVersion()
	members, membersErr := n.ListMembers()
	outdated := slices.DeleteFunc(members, func(member Member) bool { return !member.IsOutdated })
	return UpgradeStatus{version, commit.LatestClusterVersion, append([]Member{}, outdated...)}, errors.Join(versionErr, membersErr)
}

// FinalizeUpgrade raises the cluster to the latest version. Unless isForced, it fails while a server is outdated. author is recorded in the commit.
func (n *Network) FinalizeUpgrade(ctx context.Context, author string, isForced bool) (result Finalization, err error) {
	if _, err := n.members.GetRosterAsAdministrator(); err != nil {
		return result, err
	}
	if result.UpgradeStatus, err = n.GetUpgradeStatus(); err != nil || result.ClusterVersion >= result.LatestVersion {
		return result, err
	}
	var servers []string
	for _, member := range result.OutdatedMembers {
		if member.Address != "" {
			servers = append(servers, member.Name)
		}
	}
	if len(servers) > 0 && !isForced {
		return Finalization{}, fmt.Errorf("%w: %s; upgrade and sync them, revoke them, or pass --force, after which they receive no commits until their upgrade",
			ErrOutdatedServers, strings.Join(servers, ", "))
	}
	message := fmt.Sprint("Finalize the upgrade to cluster version ", result.LatestVersion)
	if result.Commit, err = n.members.CommitSettings(ctx, author, message, n.identity.SignClusterVersion(result.LatestVersion)); err != nil {
		return Finalization{}, err
	}
	result.ClusterVersion = result.LatestVersion
	return result, nil
}
