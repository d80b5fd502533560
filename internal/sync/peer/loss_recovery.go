package peer

import (
	"slices"

	"meshdb/internal/model/causal"
)

// This file decides when a Loss ends; see journal/restore-witness.md.

// updateLossLocked starts or ends the Loss according to the links.
func (n *Network) updateLossLocked() {
	isUnaccepted := func(dot causal.Dot) bool { return !slices.Contains(n.acceptedCommits, dot) }
	for link, c := range n.connections {
		if !c.isLossRecorded && slices.ContainsFunc(link.ListLost(), isUnaccepted) {
			c.isLossRecorded = true
			n.addLossLocked(c.member+lostToPeerReason, link.ListLost())
		}
	}
	for link, c := range n.connections {
		if link.HasCaughtUp() && link.IsCompared() {
			n.recordRestoreCatchUpLocked(c.member, false)
			n.recordCatchUpLocked(c.member, false)
		}
	}
	n.endLossIfRecoveredLocked()
}

// recordCatchUpLocked records that this node shows all that member did at some time since the Loss. hasReturnedCommits means
// that member has delivered commits of this node without naming them first, as a bundle does.
func (n *Network) recordCatchUpLocked(member string, hasReturnedCommits bool) {
	loss := n.loss.Load()
	if loss == nil || !loss.NeedsSync {
		return
	}
	updated := *loss
	updated.AskedMembers = addMember(loss.AskedMembers, member)
	updated.NeedsSync = loss.NeedsWitness && !hasReturnedCommits && !n.hasWitnessLocked(updated.AskedMembers)
	if !updated.NeedsSync || len(updated.AskedMembers) > len(loss.AskedMembers) {
		n.loss.Store(&updated)
	}
}

// addMember returns members with member. It does not modify the array of members.
func addMember(members []string, member string) []string {
	if slices.Contains(members, member) {
		return members
	}
	return append(slices.Clip(members), member)
}

// hasWitnessLocked reports whether askedMembers can tell a backup what its node did later: some peer has named later commits,
// one of them is a server, or they are all members. Any other member can have been offline since the backup.
func (n *Network) hasWitnessLocked(askedMembers []string) bool {
	if loss := n.loss.Load(); loss != nil && len(loss.Commits) > 0 {
		return true
	}
	members, err := n.getMembership()
	if err != nil {
		return false
	}
	self := n.identity.GetName()
	if slices.ContainsFunc(askedMembers, func(name string) bool { return name != self && members.addresses[name] != "" }) {
		return true
	}
	for name := range members.newest {
		if name != self && !members.isRevoked(name) && !slices.Contains(askedMembers, name) {
			return false
		}
	}
	return true
}

func (n *Network) endLossIfRecoveredLocked() {
	loss := n.loss.Load()
	if loss == nil || loss.NeedsSync || !n.holdsAll(loss.Commits) {
		return
	}
	for link := range n.connections {
		if len(link.ListLost()) > 0 && !link.HasCaughtUp() && link.IsResponsive() {
			return
		}
	}
	if n.hasAskedServersLocked() {
		n.logger.Info("this node has its lost commits back")
		n.loss.Store(nil)
		n.updateDialersLocked()
	}
}

// hasAskedServersLocked reports whether each server and configured peer has named the lost commits that it holds, or is out of reach.
func (n *Network) hasAskedServersLocked() bool {
	if n.listener == nil {
		return true // a command dials only the peer that it was given
	}
	// The commits that came back can name more servers. watchCommits enforces their membership next.
	if members, err := n.getMembership(); err != nil || n.isClosed || n.enforced.settingsGeneration < members.settingsGeneration {
		return false
	}
	n.updateDialersLocked()
	for _, d := range n.dialers {
		if !d.isStartupResolved {
			return false
		}
	}
	return true
}
