package peer

import (
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
)

// This file derives the events of package readiness from the links.

// updateLossLocked starts or ends the Loss according to the links.
func (n *Network) updateLossLocked() {
	isUnaccepted := func(dot causal.Dot) bool { return !slices.Contains(n.GetReadiness().AcceptedCommits, dot) }
	for link, c := range n.connections {
		if !c.isLossRecorded && (link.IsBaseOutdated() || slices.ContainsFunc(link.ListLost(), isUnaccepted)) {
			if c.isLossRecorded = true; c.isPeerScoped() && !n.identity.IsScoped() && !n.hasOtherFullNodeLocked() {
				n.reportPermanentLossLocked(c.member)
				continue
			}
			n.applyReadinessEventLocked(readiness.LossReported{Member: c.member, Commits: link.ListLost(), At: n.getWallTime()})
		}
	}
	for link, c := range n.connections {
		if link.HasCaughtUp() && link.IsCompared() {
			n.recordCatchUpLocked(readiness.CaughtUp{Member: c.member, HasLostCommits: c.hasPeerLostCommits})
		}
	}
	n.endLossIfRecoveredLocked()
}

func (n *Network) hasOtherFullNodeLocked() bool {
	return len(n.enforced.ListFullNodeKeys(func(other *membership.Certificate) bool { return other.Name != n.identity.GetName() })) > 0
}

// reportPermanentLossLocked takes the place of a Loss that nothing could end, since the only full node seals no commits.
func (n *Network) reportPermanentLossLocked(member string) {
	n.logger.Warn("this node has lost commits that no other holds; run `meshdb repair --peer` on the scoped node", "member", member)
	n.recordLostWrites()
	if n.handleLoss != nil {
		n.handleLoss()
	}
}

// recordCatchUpLocked applies event with the current membership. While that is unreadable, no member is a witness.
func (n *Network) recordCatchUpLocked(event readiness.CaughtUp) {
	if !n.GetReadiness().NeedsCatchUp() {
		return
	}
	members, err := n.members.GetRoster()
	if err != nil {
		return
	}
	self := n.identity.GetName()
	event.Cluster = readiness.Cluster{IsServer: members.Addresses[self] != "", OtherMembers: map[string]bool{}, ScopedMembers: map[string]bool{}}
	event.Cluster.IsRepair, event.Cluster.IsReplacement = n.isTemporary, !n.wasCopied && members.CountReplacements()[self] > 0
	for name := range members.Newest {
		if name != self && !members.IsRevoked(name) {
			event.Cluster.OtherMembers[name] = members.Addresses[name] != ""
			event.Cluster.ScopedMembers[name] = members.IsScoped(name)
		}
	}
	n.applyReadinessEventLocked(event)
}

func (n *Network) hasLostCommitsLocked() bool {
	return n.GetReadiness().HasLostCommits(n.store.IsEmpty)
}

func (n *Network) endLossIfRecoveredLocked() {
	loss := n.GetLoss()
	if loss == nil || loss.NeedsSync || !n.holdsAll(loss.Commits) {
		return
	}
	for link := range n.connections {
		// A scoped node catches up on only one link.
		if len(link.ListLost()) > 0 && !link.HasCaughtUp() && link.IsResponsive() && !n.identity.IsScoped() {
			return
		}
	}
	if n.hasAskedServersLocked() {
		n.logger.Info("this node has its lost commits back")
		n.applyReadinessEventLocked(readiness.CommitsReturned{})
	}
}

// hasAskedServersLocked reports whether each server and configured peer has named the lost commits that it holds, or is out of reach.
// An attempt that began before the first call for this Loss does not show the latter.
func (n *Network) hasAskedServersLocked() bool {
	if n.listener == nil {
		return true // a command dials only the peer that it was given; see readiness.SetServerCheck
	}
	// The commits that came back can name more servers. watchCommits enforces their membership next.
	if members, err := n.members.GetRoster(); err != nil || n.isClosed || n.enforced.SettingsGeneration < members.SettingsGeneration {
		return false
	}
	if !n.isAskingServers {
		n.isAskingServers = true
		for _, d := range n.dialers {
			d.lossAttempts = new(dialAttempts)
			concurrent.Signal(d.redial)
		}
	}
	n.updateDialersLocked()
	for _, d := range n.dialers {
		if !d.lossAttempts.isResolved {
			return false
		}
	}
	return true
}
