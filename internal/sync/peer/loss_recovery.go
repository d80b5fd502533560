package peer

import (
	"cmp"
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
			source := catchUpSource{member: c.member, hasLostCommits: c.hasPeerLostCommits}
			n.recordRestoreCatchUpLocked(source)
			n.recordCatchUpLocked(source)
		}
	}
	n.endLossIfRecoveredLocked()
}

// catchUpSource is a member whose commits this node shows.
type catchUpSource struct {
	member         string
	hasLostCommits bool
	// hasReturnedCommits means that it has delivered commits of this node without naming them first, as a bundle does.
	hasReturnedCommits bool
}

// recordCatchUpLocked records that this node shows all that source did at some time since the Loss.
func (n *Network) recordCatchUpLocked(source catchUpSource) {
	loss := n.loss.Load()
	if loss == nil || !loss.NeedsSync {
		return
	}
	updated := *loss
	updated.AskedMembers = addMember(loss.AskedMembers, source.member)
	updated.NeedsSync = loss.NeedsWitness && !n.isWitnessLocked(source, updated.AskedMembers)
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

// isWitnessLocked reports whether a member can tell this node what it did before a loss of unknown extent: it holds commits from
// after the backup, it is a server that has lost none itself, or askedMembers are all members. Any other can have been offline meanwhile.
func (n *Network) isWitnessLocked(source catchUpSource, askedMembers []string) bool {
	members, err := n.members.GetRoster()
	if err != nil {
		return false
	}
	self, loss := n.identity.GetName(), cmp.Or(n.loss.Load(), &Loss{})
	hasAskedAll, hasOtherServer := true, false
	for name := range members.Newest {
		if name != self && !members.IsRevoked(name) {
			hasAskedAll = hasAskedAll && slices.Contains(askedMembers, name)
			hasOtherServer = hasOtherServer || members.Addresses[name] != ""
		}
	}
	switch {
	case hasAskedAll || source.member != self && members.Addresses[source.member] != "" && !source.hasLostCommits:
		return true
	case loss.WasEmpty:
		// Every member holds commits that an empty store lacks. Only a server knows where its last ones went: to the other servers.
		return members.Addresses[self] == "" || !hasOtherServer
	default:
		return source.hasReturnedCommits || len(loss.Commits) > 0
	}
}

// hasLostCommitsLocked reports whether this node has a Loss, is empty, or is a backup that has not caught up.
func (n *Network) hasLostCommitsLocked() bool {
	return n.loss.Load() != nil || n.hasStartedEmpty && len(n.store.GetGraph().GetVector()) == 0 || n.restore != nil && !n.restore.HasCaughtUp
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
		n.endLossLocked()
	}
}

// endLossLocked returns the Loss that it ends, or nil. A peer that waits for a witness learns of the end from the greeting of a new link.
func (n *Network) endLossLocked() *Loss {
	ended := n.loss.Swap(nil)
	for link, c := range n.connections {
		if ended != nil && c.hasPeerLostCommits && !c.isOneShot {
			n.machine.Abort(link, errLinkReplaced)
		}
	}
	n.updateDialersLocked()
	return ended
}

// hasAskedServersLocked reports whether each server and configured peer has named the lost commits that it holds, or is out of reach.
func (n *Network) hasAskedServersLocked() bool {
	if n.listener == nil {
		return true // a command dials only the peer that it was given
	}
	// The commits that came back can name more servers. watchCommits enforces their membership next.
	if members, err := n.members.GetRoster(); err != nil || n.isClosed || n.enforced.SettingsGeneration < members.SettingsGeneration {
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
