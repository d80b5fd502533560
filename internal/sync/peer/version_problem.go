package peer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/transport"
)

// A node is not in sync while it knows of a server with which it cannot sync because of versions, however its other links do.

// refusalLifetime outlasts the interval between a dialer's attempts, each of which renews its refusal.
const refusalLifetime = 4 * maxRedialDelay

// versionTracker is the part of a Network that finds such servers. Times are since Network.startedAt.
type versionTracker struct {
	// refusals has the last transport.VersionError of each server.
	refusals map[string]versionRefusal
	// reportedProblem is the result of findReportedProblemLocked until reportsExpireAt.
	reportedProblem *SyncProblem
	reportsExpireAt time.Duration
}

type versionRefusal struct {
	problem   *SyncProblem
	expiresAt time.Duration
}

func (n *Network) isServerLocked(member string) bool {
	return n.enforced.Addresses[member] != "" && member != n.identity.GetName() && !n.enforced.IsRevoked(member)
}

func (n *Network) recordRefusalLocked(problem *SyncProblem) {
	if n.refusals == nil {
		n.refusals = map[string]versionRefusal{}
	}
	if n.isServerLocked(problem.Member) {
		n.refusals[problem.Member] = versionRefusal{problem, time.Since(n.startedAt) + refusalLifetime}
	}
}

// recordInboundRefusal takes the result of a failed transport.OpenChannel. Only a member can cause a problem.
func (n *Network) recordInboundRefusal(opened *transport.Channel, cause error) {
	mismatch, isMismatch := errors.AsType[*transport.VersionError](cause)
	if !isMismatch {
		return
	} else if _, err := n.members.Authorize(opened.Peer); err == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.recordRefusalLocked(describeMismatch(mismatch))
	}
}

func describeMismatch(mismatch *transport.VersionError) *SyncProblem {
	if mismatch.IsLocalOlder() {
		return &SyncProblem{Code: ProblemUpgradeThisNode, Member: mismatch.PeerName, Message: mismatch.Error()}
	}
	return &SyncProblem{Code: ProblemUpgradePeer, Member: mismatch.PeerName, Message: mismatch.Error()}
}

// findVersionProblemLocked returns nil unless this node knows of such a server.
func (n *Network) findVersionProblemLocked() *SyncProblem {
	now := time.Since(n.startedAt)
	maps.DeleteFunc(n.refusals, func(member string, refusal versionRefusal) bool {
		return now > refusal.expiresAt || !n.isServerLocked(member)
	})
	if len(n.refusals) > 0 {
		return n.refusals[slices.Min(slices.Collect(maps.Keys(n.refusals)))].problem
	}
	if now >= n.reportsExpireAt {
		n.reportedProblem, n.reportsExpireAt = n.findReportedProblemLocked(), now+sampleInterval
	}
	return n.reportedProblem
}

// findReportedProblemLocked looks for a server that has last reported a release below the cluster version. A laptop counts only
// those that it is connected to, because it can lack later reports.
func (n *Network) findReportedProblemLocked() *SyncProblem {
	version, _ := n.store.GetClusterVersion() // the links report an unreadable store
	if version < commit.LatestClusterVersion {
		return nil
	}
	links, outdatedName := n.findWorkingLinksLocked(true), ""
	isSelected := func(member string) bool {
		return (n.advertisedAddress != "" || links[member] != nil) && n.isServerLocked(member)
	}
	for member, text := range n.findLastReleasesLocked(isSelected) {
		if _, isOutdated := parseRelease(text); isOutdated && (outdatedName == "" || member < outdatedName) {
			outdatedName = member
		}
	}
	if outdatedName == "" {
		return nil
	}
	return &SyncProblem{Code: ProblemUpgradePeer, Member: outdatedName, Message: (&outdatedPeerError{outdatedName, version}).Error()}
}
