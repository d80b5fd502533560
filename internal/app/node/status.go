package node

import (
	"encoding/hex"
	"runtime/debug"

	"meshdb/internal/storage/store"
	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/valuesync"
)

// Status describes a node. Traffic counts from the start of its process.
type Status struct {
	Node            string          `json:"node"`
	Cluster         string          `json:"cluster"`
	Version         string          `json:"version"`
	ClusterVersion  uint64          `json:"cluster_version"` // zero if it is unreadable
	IsAdministrator bool            `json:"administrator"`
	IsServing       bool            `json:"serving"`
	IsReady         bool            `json:"ready"`
	NotReadyReason  string          `json:"not_ready_reason,omitempty"`
	LostCommits     *readiness.Loss `json:"lost_commits,omitempty"`
	CommitCount     uint64          `json:"commit_count"`
	CommitSet       string          `json:"commit_set"`
	// UnconfirmedCommitCount counts the commits written here that no other node is known to hold.
	UnconfirmedCommitCount uint64 `json:"unconfirmed_commit_count"`
	// PendingHistoryCommitCount counts the commits whose rows are shown, and whose history has not arrived.
	PendingHistoryCommitCount int64           `json:"pending_history_commit_count"`
	RowCount                  int64           `json:"row_count"`
	OpenConflicts             int64           `json:"open_conflicts"`
	Tombstones                int64           `json:"tombstones"`
	Sync                      peer.SyncStatus `json:"sync"`
	// Scope is nil on a full node.
	Scope *peer.ScopeStatus `json:"scope,omitempty"`
	peer.ClockStatus
	valuesync.Status
	DiskStatus
	EncryptionStatus
	peer.Traffic
	Links []peer.Link `json:"links"`
}

// GetStatus returns the node's status, in time that does not depend on the size of its data.
func (n *Node) GetStatus() Status {
	view := n.Store.AcquireView()
	defer view.Release()
	counts := view.GetTotalCounts()
	status := Status{
		Node:            n.Identity.GetName(),
		Cluster:         n.Identity.GetClusterID(),
		Version:         GetVersion(),
		IsAdministrator: n.Identity.IsAdministrator(),
		IsServing:       n.options.SyncListener != nil,
		IsReady:         true,
		LostCommits:     n.Network.GetLoss(),
		Sync:            n.Network.GetSyncStatus(),
		Scope:           n.Network.GetScopeStatus(),
		ClockStatus:     n.Network.GetClockStatus(),
		CommitCount:     view.GetCommitCount(),
		CommitSet:       formatCommitSet(view),
		RowCount:        counts.Rows,
		OpenConflicts:   counts.Conflicts,
		Tombstones:      counts.Tombstones,
		Status:          n.Network.GetValues().GetStatus(),
		DiskStatus:      n.GetDiskStatus(),
		Traffic:         n.Network.GetTotals(),
		Links:           append([]peer.Link{}, n.Network.ListLinks()...),
	}
	status.ClusterVersion, _ = view.GetClusterVersion() // DiskStatus reports the damage
	status.EncryptionStatus = getEncryptionStatus(n.keys)
	status.PendingHistoryCommitCount = view.GetGaps().CountCommits()
	if err := n.CheckReady(); err != nil {
		status.IsReady, status.NotReadyReason = false, err.Error()
	}
	status.UnconfirmedCommitCount = n.countRolledBackCommits()
	for _, unconfirmed := range n.Store.ListUnconfirmed() {
		status.UnconfirmedCommitCount += unconfirmed.Last - unconfirmed.First + 1
	}
	return status
}

func formatCommitSet(view *store.View) string {
	commitSet := view.GetCommitSet()
	return hex.EncodeToString(commitSet[:])
}

// GetVersion returns the version that the Go toolchain derived from the repository's tags.
func GetVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
