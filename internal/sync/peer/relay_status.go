package peer

import (
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/replication"
)

// A node that answers pings can still be unable to pass on commits. It tells its peers, which keep the link and dial a
// substitute too, as they do for a node that is down.

// findDiskFault returns why the disk accepts no commit, or "".
func (n *Network) findDiskFault() string {
	switch guard := n.store.GetDisk(); {
	case guard.IsStalled():
		return "its disk has stalled"
	case errors.Is(guard.CheckSpace(disk.WriterCommit, 0), disk.ErrFull):
		return "its disk is full"
	default:
		return ""
	}
}

// isRelaying reports whether the link works, and its peer passes on commits.
func (c *connection) isRelaying() bool {
	return c.link.IsCompared() && c.link.IsResponsive() && c.peerRelayStatus.Fault == "" && c.link.GetScopeFault() == ""
}

// sendRelayStatusLocked sends this node's status on the lasting links on which it has changed.
func (n *Network) sendRelayStatusLocked(diskFault string) {
	status := replication.RelayStatus{Fault: diskFault, LacksServer: n.site != "", FallbackMillis: uint64(n.fallbackMillis.Load())}
	for address, d := range n.dialers {
		if d.isRevoked {
			status.Fault = "it is revoked"
		}
		if c := d.connection; c != nil && c.isRelaying() && (address != n.referral.address || n.isUpstreamLocked(c) || slices.Contains(n.peerAddresses, address)) {
			status.LacksServer = false
		}
	}
	n.relayFault = status.Fault
	for link, c := range n.connections {
		if c.sentRelayStatus != status && !c.isOneShot && link.IsCompared() {
			c.sentRelayStatus = status
			link.SendNotice(&status)
		}
	}
}

func (c *connection) receiveRelayStatusLocked(status *replication.RelayStatus) {
	if c.peerRelayStatus = *status; c.isOutbound {
		c.site.FallbackMillis = int64(status.FallbackMillis)
	}
}

// findRelayProblemLocked returns the fault of a peer that this node has dialled, unless another link passes on commits.
func (n *Network) findRelayProblemLocked() (problem *SyncProblem) {
	for link, c := range n.connections {
		if c.isRelaying() && (c.isOutbound || n.enforced.Addresses[c.member] != "") {
			return nil
		}
		if fault := c.peerRelayStatus.Fault; fault != "" && c.isOutbound && link.IsResponsive() {
			problem = &SyncProblem{Code: ProblemFailed, Member: c.member, Message: fmt.Sprintf("%s passes on no commits: %.1024q", c.member, fault)}
		} else if fault := link.GetScopeFault(); fault != "" && c.isOutbound && link.IsResponsive() {
			problem = &SyncProblem{Code: ProblemFailed, Member: c.member, Message: fmt.Sprintf("%s sends no download: %.1024q", c.member, fault)}
		}
	}
	return problem
}
