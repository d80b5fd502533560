package peer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/scopelink"
)

// uploadOnlyDuration is how long a scoped node downloads from no substitute after it has reached its isolated server. It could not
// sync with that one again until the isolation ends.
const uploadOnlyDuration = 3 * 24 * time.Hour

// ScopeStatus describes a scoped node.
type ScopeStatus struct {
	scopelink.Status
	// Limits has a sentence for each present limit of its sync.
	Limits []string `json:"limits"`
}

// GetScopes returns the authority for the scopes' definitions.
func (n *Network) GetScopes() *scopelink.Authority { return n.scopeReplica.Authority }

func (n *Network) openScopeReplica() (err error) {
	n.scopeReplica, err = scopelink.OpenReplica(scopelink.Options{
		Store: n.store, Snapshots: n.replica, Members: n.members, Accounts: n.accounts, Authority: scopelink.NewAuthority(n.store, n.members, n.accounts),
		Servers: &otherServers{network: n, confirmed: map[string]confirmedSet{}},
	})
	if err == nil {
		n.machine.EnableScopes(n.scopeReplica)
	}
	return err
}

func (c *connection) isPeerScoped() bool { return c.Peer.GetLeaf().IsScoped }

// getUploadOnlyEndLocked returns until when a scoped node only uploads to a substitute server.
func (n *Network) getUploadOnlyEndLocked(last scopelink.Status) time.Time {
	if !last.IsSourceIsolated || len(n.peerAddresses) == 0 || n.enforced.IsRevoked(last.LastDownloadFrom) {
		return time.Time{}
	}
	return n.getContactLocked(last.LastDownloadFrom).contactedAt.Add(uploadOnlyDuration)
}

func (n *Network) isUploadOnlyLocked(c *connection) bool {
	if !n.identity.IsScoped() || c.isPeerScoped() || slices.Contains(n.peerAddresses, c.address) {
		return false
	}
	last := n.scopeReplica.GetStatus()
	return c.member != last.LastDownloadFrom && n.getWallTime().Before(n.getUploadOnlyEndLocked(last))
}

// findUploadOnlyProblemLocked returns nil unless this scoped node has a working link to a substitute, and none on which it downloads.
func (n *Network) findUploadOnlyProblemLocked() *SyncProblem {
	for link, c := range n.connections {
		if link.IsCompared() && link.IsResponsive() && link.IsWithoutDownloads() && !c.isForCalls {
			return &SyncProblem{Code: ProblemUploadOnly, Member: c.member, Message: fmt.Sprintf(
				"this node only uploads to %s, and has received nothing from it, because %s had no link to another server; reach %[2]s or, if it is lost or revoked, run `meshdb sync` with %[1]s",
				c.member, n.scopeReplica.GetLastSource())}
		}
	}
	return nil
}

// enforceScopeLocked tells the link of c what it may transfer.
func (n *Network) enforceScopeLocked(c *connection) {
	c.link.SetUploadOnly(c.isForCalls || n.isUploadOnlyLocked(c))
	if c.isPeerScoped() {
		c.link.SetScopeRefusal(n.GetScopes().CheckAssignment(n.enforced, c.Peer.GetLeaf()))
	}
}

// GetFullNodeName returns a node on which a request works that this scoped node refuses.
func (n *Network) GetFullNodeName() string {
	source := n.scopeReplica.GetLastSource()
	members := n.members.GetLoadedRoster()
	if source != "" && !members.IsScoped(source) && !members.IsRevoked(source) {
		return source
	}
	return append(members.ListServers(n.identity.GetName()), n.identity.GetChain().GetIssuer().Name)[0]
}

// GetScopeStatus returns nil on a full node.
func (n *Network) GetScopeStatus() *ScopeStatus {
	if !n.identity.IsScoped() {
		return nil
	}
	status := &ScopeStatus{Status: n.scopeReplica.GetStatus(), Limits: []string{}}
	addLimit := func(format string, arguments ...any) {
		status.Limits = append(status.Limits, fmt.Sprintf(format, arguments...))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if status.Name != "" && len(n.randomOrder) < 2 {
		addLimit("The cluster has fewer than two servers with --advertise. If %s is lost, this node uploads again only after `meshdb repair --peer`.", status.LastDownloadFrom)
	}
	if status.SealedCommitCount > 0 {
		addLimit("%d commits had reached no second server at the last download. This node carries them encrypted, those of other scopes included.", status.SealedCommitCount)
	}
	if end := n.getUploadOnlyEndLocked(status.Status); n.getWallTime().Before(end) {
		addLimit("%s had no link to another server, so until %s this node only uploads to a substitute. After `meshdb sync` with one, it can return only once %[1]s has caught up.",
			status.LastDownloadFrom, end.UTC().Format(time.RFC3339))
	}
	return status
}

// maintainScopes does the periodic work for scoped members. A failure is logged.
func (n *Network) maintainScopes() {
	err := n.scopeReplica.RemoveExpiredTransfers()
	if err == nil && !n.identity.IsScoped() && n.listener != nil && n.GetReadiness().Check(readiness.StoreCondition{}) == nil {
		err = errors.Join(n.GetScopes().ReleaseExpiredPins(n.lifetime, n.advertisedAddress != ""), n.GetScopes().LogWarnings())
		if n.advertisedAddress != "" {
			err = errors.Join(err, n.scopeReplica.WarmIndexes())
		}
	}
	if err != nil && n.lifetime.Err() == nil {
		n.logger.Warn("maintaining the pins, transfers and indexes of scopes failed", "error", err)
	}
}
